# The settings that all nodes and commit log modes share, tuned for four cores per node.
cluster_name: comparison
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
num_tokens: 16
auto_bootstrap: false
endpoint_snitch: GossipingPropertyFileSnitch
seed_provider: [{class_name: org.apache.cassandra.locator.SimpleSeedProvider, parameters: [{seeds: "127.0.0.1"}]}]
crypto_provider: [{class_name: org.apache.cassandra.security.JREProvider}]
storage_compatibility_mode: NONE
sstable: {selected_format: bti}
memtable: {configurations: {default: {class_name: TrieMemtable}}}
memtable_allocation_type: offheap_objects
disk_access_mode: mmap
key_cache_size: 0MiB
trickle_fsync: true
auto_snapshot: false
concurrent_reads: 8
concurrent_compactors: 1
compaction_throughput: 64MiB/s
internode_compression: none
commitlog_disk_access_mode: direct
commitlog_total_space: 2048MiB
