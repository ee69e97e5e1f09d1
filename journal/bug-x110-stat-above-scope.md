# X110: `fta stat` refuses a directory above the scope

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** With a token for `/raw/run7`, HEAD of `/raw` gave 200 and `fta stat /raw` was refused.

**Cause.** The two routes had their own rules.

**Fix.** Both use `node::look_up_visible_entry`.

**Test.** `test_stat_shows_a_directory_above_the_scope` in `tests/system/test_cli_outcomes.py`.
