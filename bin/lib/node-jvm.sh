# shellcheck shell=bash
# Derives a node's JVM options from its memory setting. Sourced by bin/tessaline.
# The heap gets 1/4 of the setting, and the node gives storage up to 5/8. The rest is for the JVM and network buffers.

readonly MIN_DEFAULT_MEMORY_MIB=2048
readonly MAX_DEFAULT_MEMORY_MIB=8192
# The JVM's code and metadata, and the minimum heap, come on top of the setting.
readonly JVM_OVERHEAD_MIB=640
readonly MIN_MEMORY_MIB=64
readonly SMALL_NODE_MAX_MIB=512
readonly C1_ONLY_MAX_MIB=128
# Both limits must allow several copies of values of the maximum size. A small node uses this
# much only while it handles such values.
readonly MIN_HEAP_MIB=192
readonly MIN_DIRECT_MIB=384
# The client chooses the size of its TLS records. A waiting connection holds a decrypted one, and a buffer for two more.
readonly TLS_CONNECTION_KIB=64
readonly DEFAULT_MAX_CLIENTS=10000
readonly PROXY_HEAP_MIB=92
# TLS needs more memory beside the heap, and its default limit on clients is lower.
readonly TLS_PROXY_HEAP_MIB=84
readonly PROXY_CLIENT_HEAP_KIB=24
# With less, allocation outruns a concurrent collector under load.
readonly MIN_CONCURRENT_HEAP_MIB=384
# Touching more would delay the start by many seconds.
readonly MAX_INITIAL_HEAP_MIB=2048

# Prints the setting named $1 from the arguments of `start` that follow, or else from its config file.
get_setting() {
  local name=$1 value='' config_file=''
  shift
  while (($#)); do
    case $1 in
      "--$name") value=${2:-} ;;
      "--$name="*) value=${1#*=} ;;
      --config) config_file=${2:-} ;;
      --config=*) config_file=${1#*=} ;;
    esac
    shift
  done
  if [[ -z $value && -f $config_file && -r $config_file ]]; then
    value=$(tr '\r' '\n' <"$config_file" | LC_ALL=C sed -nE "s/^[^#[:alnum:]]*${name}[[:space:]]*=([^#]*).*/\1/p")
  fi
  echo "${value//[[:space:]\"\']/}"
}

# Prints the direct memory in MiB that TLS adds. $@: the arguments of `start`. The node reports an invalid --max-clients.
get_tls_buffer_mib() {
  local client_count=0
  if [[ -n $(get_setting tls-cert-file "$@") ]]; then
    client_count=$(get_setting max-clients "$@")
    [[ $client_count =~ ^[0-9]{1,10}$ ]] || client_count=$DEFAULT_MAX_CLIENTS
  fi
  echo $((10#$client_count * TLS_CONNECTION_KIB >> 10))
}

# Prints the size $1 in MiB. An invalid size gives the lowest default, and the node then reports it.
convert_to_mib() {
  shopt -s nocasematch
  if [[ ! $1 =~ ^([0-9]{1,15})([kmgt]?)(i?b)?$ ]]; then
    echo "$MIN_DEFAULT_MEMORY_MIB"
    return
  fi
  local count=$((10#${BASH_REMATCH[1]}))
  case ${BASH_REMATCH[2]} in
    t) echo $((count << 20)) ;;
    g) echo $((count << 10)) ;;
    m) echo "$count" ;;
    k) echo $((count >> 10)) ;;
    *) echo $((count >> 20)) ;;
  esac
}

# Prints a quarter of the machine's or the container's memory, which is the JVM's own default
# for its heap, within the bounds above. With less than that and the overhead, the kernel would kill
# the node once its storage has filled, so it gets what fits.
get_default_memory() {
  [[ $(env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS -u _JAVA_OPTIONS "$JAVA_HOME/bin/java" \
    -XX:MinRAMPercentage=25 -XX:+PrintCommandLineFlags --version) =~ MaxHeapSize=([0-9]+) ]]
  local quarter_mib=$((BASH_REMATCH[1] >> 20))
  local memory_mib=$((4 * quarter_mib - JVM_OVERHEAD_MIB))
  memory_mib=$((memory_mib < MIN_DEFAULT_MEMORY_MIB ? memory_mib : MIN_DEFAULT_MEMORY_MIB))
  memory_mib=$((memory_mib > quarter_mib ? memory_mib : quarter_mib))
  memory_mib=$((memory_mib > MIN_MEMORY_MIB ? memory_mib : MIN_MEMORY_MIB))
  echo "$((memory_mib < MAX_DEFAULT_MEMORY_MIB ? memory_mib : MAX_DEFAULT_MEMORY_MIB))m"
}

# Appends the collector of a node that is not small to the array jvm_options.
add_collector_options() {
  if [[ ${TESSALINE_JAVA_OPTS:-} == *-XX:+UseZGC* ]]; then
    # ZGC pauses for under a millisecond, but takes a quarter more CPU time per pipelined request, so it is not the
    # default. Choose it if p99.9 matters more than throughput. See journal/collector.md.
    # Periodic collections keep reusing the touched pages, and a proactive one would mark the whole heap every few seconds.
    jvm_options+=(-XX:-ZUncommit -XX:ZCollectionIntervalMinor=5 -XX:-ZProactive)
  elif [[ ! ${TESSALINE_JAVA_OPTS:-} =~ -XX:\+Use(Parallel|Serial|Shenandoah)GC ]]; then
    # Arrays from 1 MiB then have regions of their own, and are never copied.
    jvm_options+=(-XX:+UseG1GC -XX:G1HeapRegionSize=2m)
    # The running requests must survive one collection, or they would fill the old generation. All else is long-lived.
    jvm_options+=(-XX:MaxTenuringThreshold=1 -XX:MaxGCPauseMillis=10)
    # A smaller young generation would make the pauses more frequent, but no shorter.
    jvm_options+=(-XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=33 -XX:G1MaxNewSizePercent=33)
    # The JVM would warn at each start where the kernel has no huge pages.
    if grep -qsE '\[(always|madvise)]' /sys/kernel/mm/transparent_hugepage/enabled; then
      jvm_options+=(-XX:+UseTransparentHugePages)
    fi
  fi
}

# Appends to the array jvm_options. $@: the arguments of `start`.
add_node_jvm_options() {
  local memory memory_mib min_heap_mib heap_mib direct_mib
  memory=$(get_setting memory "$@")
  if [[ -z $memory ]]; then
    select_java_home java
    memory=$(get_default_memory)
    jvm_options+=("-Dtessaline.defaultMemory=$memory")
  fi
  memory_mib=$(convert_to_mib "$memory")
  min_heap_mib=$((memory_mib <= SMALL_NODE_MAX_MIB ? MIN_HEAP_MIB : MIN_CONCURRENT_HEAP_MIB))
  heap_mib=$((memory_mib / 4 > min_heap_mib ? memory_mib / 4 : min_heap_mib))
  direct_mib=$((memory_mib / 8 > MIN_DIRECT_MIB ? memory_mib / 8 : MIN_DIRECT_MIB))
  direct_mib=$((direct_mib + $(get_tls_buffer_mib "$@")))
  jvm_options+=("-Xmx${heap_mib}m" "-XX:MaxDirectMemorySize=${direct_mib}m" -XX:+ExitOnOutOfMemoryError)
  # A thread that logs through the JVM, also to a file that the operator names, must not wait for the destination.
  jvm_options+=(-Xlog:async -XX:AsyncLogBufferSize=512k)
  if ((memory_mib <= C1_ONLY_MAX_MIB)); then
    # The optimizing compiler's arenas would take such a node over 256 MB resident.
    jvm_options+=(-XX:TieredStopAtLevel=1)
    # A method that runs once per second would otherwise be interpreted for four minutes.
    jvm_options+=(-XX:Tier3InvocationThreshold=30 -XX:Tier0InvokeNotifyFreqLog=5)
    # shellcheck disable=SC2034 # Read by bin/tessaline.
    class_cache_enabled=1
  fi
  # Smaller compilations reach the same speed, and take less of a new process's CPU time.
  jvm_options+=(-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150 -XX:LoopUnrollLimit=16)
  # Netty accesses its buffers faster through Unsafe, and without sampling them for leaks.
  jvm_options+=(-XX:+UseCompactObjectHeaders --sun-misc-unsafe-memory-access=allow
    -Dio.netty.leakDetection.level=disabled)
  # Each arena keeps the blocks that its threads have freed, and the default is eight arenas per core.
  export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2}
  if ((memory_mib <= SMALL_NODE_MAX_MIB)); then
    # No collector threads and few compiler threads, whatever the core count.
    jvm_options+=(-XX:+UseSerialGC -Xms16m -XX:CICompilerCount=2 -XX:TrimNativeHeapInterval=10000)
    # The young generation follows the memory setting, not the minimum heap limit.
    jvm_options+=("-XX:MaxNewSize=$((memory_mib > 160 ? memory_mib / 8 : 20))m")
  else
    # The JVM refuses an initial size above a maximum that the operator has chosen.
    [[ ${TESSALINE_JAVA_OPTS:-} =~ -Xmx|MaxHeapSize ]] && heap_mib=$MIN_HEAP_MIB
    # The first use of a page is slow in a virtual machine, and a heap that grows under load stalls the data loops.
    jvm_options+=("-Xms$((heap_mib < MAX_INITIAL_HEAP_MIB ? heap_mib : MAX_INITIAL_HEAP_MIB))m" -XX:+AlwaysPreTouch)
    add_collector_options
    # Netty's default allocator keeps freeing and zeroing chunks, which took 2% of the CPU time.
    jvm_options+=(-Dio.netty.allocator.type=pooled)
    # Huge pages for storage's malloc avoid most TLB misses.
    export GLIBC_TUNABLES=${GLIBC_TUNABLES:-glibc.malloc.hugetlb=1}
  fi
}

# Appends the collector of a proxy to the array jvm_options. See journal/faults-through-proxies.md.
add_proxy_collector_options() {
  if [[ ${TESSALINE_JAVA_OPTS:-} == *-XX:+UseShenandoahGC* ]]; then
    # It avoids the serial collector's pauses of 40-110 ms, so choose it below about 30,000 requests/s.
    # It is off because with this heap, p99 was 175 ms instead of 10 at 87,000 requests/s.
    jvm_options+=(-XX:ConcGCThreads=1 -XX:ParallelGCThreads=1)
  elif [[ ! ${TESSALINE_JAVA_OPTS:-} =~ -XX:\+Use(Parallel|G1|Z)GC ]]; then
    jvm_options+=(-XX:+UseSerialGC -Xms40m -Xmn16m -XX:+AlwaysPreTouch)
  fi
}

# Appends to the array jvm_options. $@: the arguments of `proxy`. The heap limit keeps the process within 256 MB,
# unless the operator chooses a limit on clients.
add_proxy_jvm_options() {
  local client_count heap_mib=$PROXY_HEAP_MIB
  client_count=$(get_setting max-clients "$@")
  [[ $client_count =~ ^[0-9]{1,10}$ ]] || client_count=0
  [[ -z $(get_setting tls-cert-file "$@") ]] || heap_mib=$TLS_PROXY_HEAP_MIB
  jvm_options+=("-Xmx$((heap_mib + (10#$client_count * PROXY_CLIENT_HEAP_KIB >> 10)))m")
  jvm_options+=("-XX:MaxDirectMemorySize=$((MIN_DIRECT_MIB + $(get_tls_buffer_mib "$@")))m")
  jvm_options+=(-XX:+ExitOnOutOfMemoryError -Xlog:async -XX:AsyncLogBufferSize=512k)
  jvm_options+=(-XX:CICompilerCount=2)
  add_proxy_collector_options
  # The C library would keep what the compiler and large frames have freed, about 20 MiB.
  jvm_options+=(-XX:TrimNativeHeapInterval=1000)
  export MALLOC_MMAP_THRESHOLD_=${MALLOC_MMAP_THRESHOLD_:-1048576} MALLOC_TRIM_THRESHOLD_=${MALLOC_TRIM_THRESHOLD_:-2097152}
  jvm_options+=(-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150 -XX:LoopUnrollLimit=16)
  jvm_options+=(-XX:+UseCompactObjectHeaders --sun-misc-unsafe-memory-access=allow
    -Dio.netty.leakDetection.level=disabled)
  export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2}
}
