# shellcheck shell=bash
# Gives small nodes, of which a host starts many at once, the JDK's ahead-of-time cache of loaded
# classes. Sourced by bin/tessaline.

# Creates the cache $1 for the jar $2 with jvm_options, unless it is current. A failed training run
# leaves an empty file, so that it is not repeated.
# shellcheck disable=SC2094 # The jar is opened only as a lock.
create_class_cache() (
  flock 9
  [[ $1 -nt $JAVA_HOME/bin/java ]] && return
  rm -f "${2%.jar}"*.aot
  training_directory=$(mktemp -d "$1.XXXXXX") || return
  timeout 60 "$JAVA_HOME/bin/java" "${jvm_options[@]}" "-XX:AOTCacheOutput=$training_directory/cache" \
    -cp "$2" dev.tessaline.server.process.TrainingRun "$training_directory" </dev/null >/dev/null ||
    : >"$training_directory/cache"
  mv "$training_directory/cache" "$1"
  rm -rf "$training_directory"
) 9<"$2"

# Appends to the array jvm_options. $1: the server jar, beside which the cache is stored.
add_class_cache_options() {
  local checksum cache_file
  # The JVM would run the classes of a cache whose jar has changed, and an unpacked jar can be older than the cache.
  checksum=$(cat "$1" "${1%/*}"/lib/tessaline-*.jar | cksum)
  cache_file=${1%.jar}-${checksum// /-}.aot
  select_java_home java
  # Cached machine code would tie the file to one processor model.
  jvm_options+=(-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)
  if [[ -w ${1%/*} ]] && command -v flock >/dev/null; then
    create_class_cache "$cache_file" "$1" 2>/dev/null || true
  fi
  if [[ -s $cache_file ]]; then
    # The JVM ignores a cache that does not fit its version or options.
    jvm_options+=("-XX:AOTCache=$cache_file" '-Xlog:aot*=off')
  fi
}
