# Patroni for the ledger's database, the same on all three hosts: /etc/patroni/config.yml.
# Each host's name, addresses and passwords come from the environment; see patroni.env.
scope: larkspur

bootstrap:
  dcs:
    # A failover starts `ttl` seconds after the primary last reached etcd.
    ttl: 20
    loop_wait: 2
    retry_timeout: 8
    primary_start_timeout: 10
    # Only the synchronous standby is ever promoted, and without one no commit is confirmed.
    synchronous_mode: true
    synchronous_mode_strict: true
    postgresql:
      use_pg_rewind: true
      use_slots: true
      parameters:
        synchronous_commit: "on"
        # Another standby replaces a silent synchronous one after this time.
        wal_sender_timeout: 10s
        wal_receiver_timeout: 10s
        # A standby that is down for long must not fill the primary's disk.
        max_slot_wal_keep_size: 16GB
        max_wal_size: 4GB
        shared_buffers: 1GB
        # The ledger's statements are short, and its check must not starve payments of cores.
        jit: "off"
        max_parallel_workers_per_gather: 0
  initdb:
    - encoding: UTF8
    - locale: C
    - data-checksums
  post_bootstrap: ./create_database.sh

postgresql:
  bin_dir: /usr/lib/postgresql/15/bin
  # A spread checkpoint would delay each new standby by minutes.
  basebackup:
    checkpoint: fast
  parameters:
    unix_socket_directories: ""
    ssl: "on"
    # These paths are relative to the data directory.
    ssl_cert_file: ../larkspur.crt
    ssl_key_file: ../larkspur.key
  pg_hba:
    - hostssl all all samenet scram-sha-256
    - hostssl replication replicator samenet scram-sha-256
  authentication:
    superuser:
      username: postgres
    replication:
      username: replicator
