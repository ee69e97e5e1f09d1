# X70: a notice is written into a download

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** With standard input and error closed, the download began with a retry notice, and the status was 0.

**Cause.** The partial file got descriptor 2.

**Fix.** `fta` and `ftad` first occupy each closed standard descriptor.

**Test.** `test_no_file_takes_the_descriptor_of_a_closed_stream` in `tests/system/test_cli_outcomes.py`.
