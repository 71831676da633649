# shellcheck shell=bash
# Sourced by the scripts that need programs from conda-forge. The programs live
# outside the checkout, where the unprivileged user that runs PostgreSQL can
# read them.
tools="${TIDEMARK_TOOLS:-/var/tmp/tidemark-tools-$(id -u)}"

# install NAME PACKAGE... puts packages in $tools/NAME, once.
install() {
  local prefix="$tools/$1"
  shift
  [ -e "$prefix/.installed" ] && return
  command -v micromamba >/dev/null || { echo "micromamba is needed to install $*" >&2; exit 1; }
  rm -rf "$prefix"
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$@"
  touch "$prefix/.installed"
}
