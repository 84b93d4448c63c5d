# Sourced by the other scripts. Whatever is missing goes into .tools/ and .venv/; nothing is installed system-wide.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
tools=$PWD/.tools
export PATH=$tools/bin:$PATH
ROLLBOOK_VENV=${ROLLBOOK_VENV:-.venv}
# Many images set this. Each of the tests' thousands of processes would then compile all that it imports.
unset PYTHONDONTWRITEBYTECODE

fail() {
    echo "$*" >&2
    exit 1
}

works() { "$@" >/dev/null 2>&1; }

set_up_uv() {
    if ! works uv --version; then
        echo "Getting uv into .tools/" >&2
        mkdir -p "$tools/bin"
        if works python3 -m pip --version; then
            python3 -m pip install --quiet --disable-pip-version-check --upgrade --target "$tools/uv" uv
        else
            python3 -m venv "$tools/uv" && "$tools/uv/bin/pip" install --quiet uv
        fi || fail "Could not get uv with pip. Install it (https://docs.astral.sh/uv/) and run this again."
        ln -sf ../uv/bin/uv "$tools/bin/uv"
    fi
}

# Gets uv, then the locked packages. Arguments go to `uv sync`.
set_up_python() {
    set_up_uv
    [[ ${ROLLBOOK_IN_USE:-} == "$PWD/$ROLLBOOK_VENV" ]] ||
        UV_PROJECT_ENVIRONMENT=$ROLLBOOK_VENV uv sync --quiet --locked "$@"
    export PATH=$PWD/$ROLLBOOK_VENV/bin:$PATH
}

# Makes `set_up_python` use a second environment, here and in the scripts that this one starts.
# Its Python was compiled with a profile, which those of pyenv and of many images were not, and takes less CPU.
# Benchmarks and the ruler stay in .venv, so that their figures compare with earlier ones.
use_optimised_python() {
    local python=$tools/python-3.11/bin/python
    set_up_uv
    [[ -x $python ]] || from_conda_forge python=3.11 >&2 || return 0
    export ROLLBOOK_VENV=.tools/venv
    uv venv --quiet --allow-existing --python "$python" "$ROLLBOOK_VENV"
}

# from_apt PROGRAM PACKAGE unpacks the package, and whatever it needs that this machine lacks.
# It uses package lists of its own, so that it needs neither root nor an earlier `apt-get update`.
from_apt() (
    works command -v apt-get || exit
    work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT && cd "$work" && mkdir -p lists/partial cache || exit
    download() {
        # shellcheck disable=SC2046
        "$@" download "$package" $("$@" -s install --no-install-recommends "$package" | awk '/^Inst /{print $2}')
    }
    package=$2 home=$tools/$1
    apt=(apt-get -qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work/cache" -o "APT::Sandbox::User=$(id -un)")
    if ! works download "${apt[@]:0:2}"; then
        "${apt[@]}" update || true # An unrelated source may be broken.
        download "${apt[@]}" || exit
    fi
    for file in *.deb; do dpkg -x "$file" unpacked || exit; done
    rm -rf "$home" && mv unpacked "$home" || exit
    libraries=$(printf '%s:' "$home"/{,usr/}lib/*-linux-*)
    printf '#!/usr/bin/env bash\nLD_LIBRARY_PATH=%q exec %q "$@"\n' "${libraries%:}" "$home"/usr/*bin/"$1" >"$tools/bin/$1"
    chmod +x "$tools/bin/$1"
)

# Arguments: a package, which may end in =VERSION, and those of its programs that go on PATH.
from_conda_forge() {
    local conda program home=${1/=/-}
    conda=$(command -v micromamba || command -v mamba || command -v conda) &&
        "$conda" create --quiet --yes --prefix "$tools/$home" --override-channels --channel conda-forge "$1" || return
    mkdir -p "$tools/bin"
    for program in "${@:2}"; do ln -sf "../$home/bin/$program" "$tools/bin/$program"; done
}

# set_up_program PROGRAM DEBIAN_PACKAGE
set_up_program() {
    PATH=$PATH:/usr/sbin works command -v "$1" && return
    echo "Getting $1 into .tools/" >&2
    mkdir -p "$tools/bin"
    from_apt "$@" || { [[ $1 == etcd ]] && from_conda_forge etcd etcd; } ||
        fail "Could not get $1. Put it on PATH and run this again."
}

# Prints what to give uv for this version of Python. Without conda, uv downloads it.
python_of() {
    uv python find --system "$1" 2>/dev/null && return
    from_conda_forge "python=$1" "python$1" >&2 && echo "$tools/bin/python$1" || echo "$1"
}

# The newest `openai` package asks for Node.js 22, so an older one is used only if conda has none.
have_node() {
    works npm --version && works node -e 'process.exit(+(parseInt(process.versions.node) < 22))' && return
    from_conda_forge nodejs=24 node npm && hash -r
    works npm --version
}

# The locked packages of this directory, unless they are there already.
set_up_npm_packages() {
    cmp -s "$1/package-lock.json" "$1/node_modules/.installed" && return
    npm ci --prefix "$1" --no-audit --no-fund --loglevel error >&2
    cp "$1/package-lock.json" "$1/node_modules/.installed"
}

# LiteLLM, in an environment of its own. Arguments go to `uv sync`.
set_up_python_clients() {
    UV_PROJECT_ENVIRONMENT=.venv uv sync --quiet --locked --inexact --directory tests/clients/python "$@"
}

# What the tests of real clusters start, or call them with.
set_up_test_programs() {
    set_up_program etcd etcd-server
    set_up_program nginx nginx
    set_up_program haproxy haproxy
    set_up_program curl curl
    set_up_program jq jq
    set_up_program prometheus prometheus
    set_up_program promtool prometheus
    set_up_python_clients
    if have_node; then
        set_up_npm_packages tests/clients/node
    else
        echo "There is no Node.js, so the tests of the Node SDKs will be skipped." >&2
    fi
    works command -v chromium ||
        echo "There is no chromium on PATH, so the browser tests of the status page will be skipped." >&2
}

lint() {
    ruff check .
    ruff format --check .
    mypy
    lint-imports >/dev/null || lint-imports
}

# Arguments go to pytest. A runner and its clusters mostly wait, and use about 0.75 of a core, but in bursts.
# Long tests are side by side, so idle runners must take them from busy ones.
test_clusters() {
    local runners=$(($(nproc) * 5 / 8))
    pytest -n "$((runners < 1 ? 1 : runners > 24 ? 24 : runners))" --dist worksteal "$@"
}

# These tests start no cluster and read no clock, so each needs one core and can run beside anything.
# tests/support/cpu_limit.py names the same folders.
clockless=(tests/{sim,core,wire,fuzz,native})

# test_clockless RUNNERS. The longest go first, and are dealt singly, so that all runners end together.
test_clockless() {
    # shellcheck disable=SC2046
    pytest -n "$1" --dist load --maxschedchunk 1 tests/sim/test_{saved_tokens,overload,plants,seeds}.py \
        $(find "${clockless[@]}" -name 'test_*.py')
}
