# The baseline

The tag `baseline` is commit `378235632f8870c5ed00b89a82387bf1bf4c0007`: the first on which the main
job ran from end to end under its tests, before any work on speed. Later work is measured against it.

## Figures

`make bench`: a new 2 GiB random file, 10 nodes, 7 copies, fsync, encryption and payment on, every
byte compared. One 32-core virtual machine with one virtual disk, **heavily shared** (load average
57 to 94), so throughput is far below what an idle machine gives. Compare only with runs that
alternate with this commit.

| Run | put, MiB/s | get, MiB/s | Node CPU s/GiB, put / get | Client CPU s/GiB, put / get | Client peak MiB, put / get | Node peak MiB |
|---|---|---|---|---|---|---|
| 1 | 169 | 189 | 28.8 / 3.4 | 5.3 / 6.1 | 341 / 360 | 50 |
| 2 | 204 | 175 | 26.5 / 4.1 | 4.6 / 5.7 | 333 / 353 | 46 |
| 3 | 185 | 176 | 27.9 / 4.0 | 4.8 / 5.5 | 166 / 372 | 40 |

The client sent 1.004 bytes per file byte in each run.

On 50 nodes, one run each on commit `083a610`, at a load average of about 50
(`make bench BENCH_OPTIONS='--nodes 50 ...'`). A second client with only the link fetched each input.

| Input | put, MiB/s | get, MiB/s | Client peak MiB, put / get | Node peak MiB |
|---|---|---|---|---|
| `--input video` (ProRes, 64 MB) | 106 | 186 | 75 / 117 | 29 |
| `--input card` (5,000 files, 1.3 GB) | 184 | 235 | 126 / 200 | 40 |
| `--mib 4769` (5.0 GB) | 260 | 168 | 346 / 395 | 54 |

## What the first runs showed

The firewall test failed in 2 of about 20 runs under load: `devnet up` returned when all six nodes
were active, but one table still lacked one peer. Nodes that start together become active a moment
before the last admission. `devnet up` now also waits for the tables; 20 of 20 runs then passed.
