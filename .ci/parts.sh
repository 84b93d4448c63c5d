# Sourced by .ci/run. A part is a command with a log of its own. One that fails stops no other.

logs=$(mktemp -d)
names=()
declare -A pids
export PYTEST_ADDOPTS="--durations=25 ${PYTEST_ADDOPTS:-}"

# part NAME COMMAND... runs beside the rest, unless the machine is so small that it would slow the clusters down.
part() {
    local name=$1
    (
        set +e
        TIMEFORMAT="began at $SECONDS s, took %0R s and %0U + %0S s of CPU"
        { time { (set -e && "${@:2}") >"$logs/$name" 2>&1; }; } 2>"$logs/$name.time"
        status=$?
        echo "$name ended at $SECONDS s, with status $status."
        exit $status
    ) &
    names+=("$name") pids[$name]=$!
    (($(nproc) >= 12)) || tail --pid $! -f /dev/null
}

# Waits for every part, and prints each one's log. The summary comes last, where a cut log still has it.
report_parts() {
    local name failed=()
    for name in "${names[@]}"; do wait "${pids[$name]}" || failed+=("$name"); done
    for name in "${names[@]}"; do
        printf '\n######## %s\n' "$name"
        grep -avE '^[.sx]+ +\[ *[0-9]+%\]$' "$logs/$name" || true # Progress, with no failure in it.
    done

    printf '\n######## Summary, after %s s\n' "$SECONDS"
    for name in "${names[@]}"; do printf '%-10s %s\n' "$name" "$(<"$logs/$name.time")"; done
    for name in "${failed[@]}"; do
        printf '\nThe part "%s" failed:\n' "$name"
        { grep -aE '^(FAILED|ERROR) ' "$logs/$name" || tail -n 15 "$logs/$name"; } | cut -c-300 | sed 's/^/    /'
    done
    rm -r "$logs"
    ((${#failed[@]} == 0)) && echo "Every part passed."
}
