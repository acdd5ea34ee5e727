# Runs the phases of `.ci/run` and `scripts/test`, and reports each one's time. A phase that fails does not stop the others.

phases="$(mktemp -d)"
# The client tests list here each wait and test that has used over half of its limit. The outermost script ends with them.
export THIN_MARGINS=${THIN_MARGINS:-$phases/margins}

# phase NAME COMMAND...
phase() {
    local name=$1 began=$SECONDS verdict=ok
    "${@:2}" || verdict=FAILED
    printf '%-6s %4d s  %s\n' "$verdict" $((SECONDS - began)) "$name" | tee -a "$phases/times"
}

# The same in the background. `gather` prints its output.
beside() {
    # Without job control, all that it starts would ignore SIGINT.
    set -m
    phase "$@" </dev/null >"$phases/$1.log" 2>&1 &
    set +m
}

gather() {
    wait
    cat "$phases"/*.log
    rm "$phases"/*.log
}

has_failed() {
    grep -q ^FAILED "$phases/times"
}

report() {
    local job
    for job in $(jobs -p); do kill -- "-$job" 2>/dev/null || true; done
    printf '\n%s\n%11d s  in all\n' "$(cat "$phases/times")" $SECONDS
    [[ ! -s $phases/margins ]] || sort -k 3 -n -r "$phases/margins"
    rm -r "$phases"
}
trap report EXIT
