# shellcheck shell=bash
# Sourced by the scripts that need programs from conda-forge. The programs live
# outside the checkout, where the unprivileged user that runs PostgreSQL can
# read them.
tools="${TIDEMARK_TOOLS:-/var/tmp/tidemark-tools-$(id -u)}"

# once PREFIX COMMAND... has a command fill a folder, unless that has been done. Runs that start together take turns.
once() {
  local prefix="$1"
  shift
  [ -e "$prefix/.installed" ] && return
  mkdir -p "$tools"
  (
    if command -v flock >/dev/null; then flock 9; fi
    [ -e "$prefix/.installed" ] || { rm -rf "$prefix" && "$@" && touch "$prefix/.installed"; }
  ) 9>"$tools/.lock"
}

# install NAME PACKAGE... puts packages in $tools/NAME, once.
install() { once "$tools/$1" from_conda "$tools/$1" "${@:2}"; }

from_conda() {
  command -v micromamba >/dev/null || { echo "micromamba is needed to install ${*:2}" >&2; return 1; }
  micromamba create --yes --quiet --prefix "$1" --channel conda-forge "${@:2}"
}

from_npm() {
  mkdir -p "$1" && cp client/node/package.json client/node/package-lock.json "$1" &&
    (cd "$1" && npm ci --loglevel error --ignore-scripts --no-audit --no-fund)
}

# install_for_clients puts in $tools what builds, checks and runs the Node.js and Python clients, once, and exports its places.
install_for_clients() {
  local node
  node="$tools/node-$(cksum <client/node/package-lock.json | cut -d ' ' -f 1)"
  once "$node" from_npm "$node"
  install python python=3.12 pymongo=4.18.2 psycopg=3.3.3 psycopg-pool=3.3.0 setuptools=84.0.0 pip
  install python-linters python=3.11 mypy=2.3.0 ruff=0.16.9
  export TIDEMARK_NODE_MODULES="$node/node_modules" TIDEMARK_PYTHON="$tools/python/bin/python" TIDEMARK_PYTHON_LINTERS="$tools/python-linters/bin"
}
