# Locates the JVM's ahead-of-time (AOT) cache, which shortens a node's warm-up. Sourced by the other scripts in this directory.

# systemd sets CACHE_DIRECTORY.
readonly AOT_DIRECTORY=${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-}/.cache}/twinsite}

# Prints the path of the cache for the java program $1, the library directory $2 and the JVM options file $3.
# A cache holds machine code, so the CPU's features are part of its name too.
get_aot_cache_file() {
  local digest
  digest=$({
    stat --dereference --format='%s %Y' "$1" "${1%/bin/java}/lib/modules" "$2"/*.jar
    cat "$3"
    sed -nE '/^(flags|Features)/{p;q}' /proc/cpuinfo
  } | sha256sum)
  echo "$AOT_DIRECTORY/node-${digest:0:16}.aot"
}
