# Sourced by the other scripts. Whatever is missing goes into .tools/ and .venv/; nothing is installed system-wide.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
tools=$PWD/.tools
export PATH=$tools/bin:$PATH

fail() {
    echo "$*" >&2
    exit 1
}

works() { "$@" >/dev/null 2>&1; }

# Gets uv, then the locked packages. Arguments go to `uv sync`.
set_up_python() {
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
    UV_PROJECT_ENVIRONMENT=.venv uv sync --quiet --locked "$@"
    export PATH=$PWD/.venv/bin:$PATH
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

etcd_from_conda_forge() {
    local conda
    conda=$(command -v micromamba || command -v mamba || command -v conda) &&
        "$conda" create --quiet --yes --prefix "$tools/etcd" --override-channels --channel conda-forge etcd &&
        ln -sf ../etcd/bin/etcd "$tools/bin/etcd"
}

# set_up_program PROGRAM DEBIAN_PACKAGE
set_up_program() {
    PATH=$PATH:/usr/sbin works command -v "$1" && return
    echo "Getting $1 into .tools/" >&2
    mkdir -p "$tools/bin"
    from_apt "$@" || { [[ $1 == etcd ]] && etcd_from_conda_forge; } ||
        fail "Could not get $1. Put it on PATH and run this again."
}
