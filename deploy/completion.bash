# Completes the commands and options of `fta` from its --help, and file names otherwise.
_fta_complete() {
  local word commands=() candidates
  candidates=$(_fta_list_candidates)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ $word != -* ]] && grep -qxF -- "$word" <<<"$candidates" || continue
    commands+=("$word")
    candidates=$(_fta_list_candidates "${commands[@]}")
  done
  [[ ${COMP_WORDS[COMP_CWORD]} == -* ]] || candidates=$(grep -v '^-' <<<"$candidates")
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "${COMP_WORDS[COMP_CWORD]}")
}

_fta_list_candidates() {
  local help
  help=$("${COMP_WORDS[0]}" "$@" --help 2>/dev/null)
  sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p' <<<"$help"
  grep -o -- '--[a-z][a-z-]*' <<<"$help" | sort -u
}

complete -o default -F _fta_complete fta
