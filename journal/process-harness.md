# The process harness

## Cleanup

A run has thousands of processes and tens of gigabytes of caches. None may remain after an error, Ctrl-C or SIGKILL.

| Option | Limitation |
| --- | --- |
| Destructors and a signal handler | They do not run after SIGKILL or an abort. |
| `PR_SET_PDEATHSIG` | Linux only; it fires when the spawning thread ends, and removes no file. |
| Children exit when their standard input closes | A replica that is paused by SIGSTOP never reads it. |
| One process group, and a watchdog shell that waits on a pipe | Chosen, together with destructors. It fails only if the watchdog is killed too. |

## Ports

A port that is found by binding and closing can become the source port of a phone's connection while its server is down, and the restart then fails. The harness keeps a bound, non-listening socket with `SO_REUSEADDR` on each port for the whole run.

## Several hosts

A controller with an agent on each host would need its own protocol and authentication, and would be one more thing that a fault test can break. Instead each host reads the whole workload, and follows a common start time and the cluster's own state: the catalog's size starts placement, and the phase `closed` ends the run. The price is that the start time must be guessed with slack, and that requests more than 5 s past the last deadline count as unfinished.

Six hosts on loopback addresses (120 phones, 30% moving, 2 radios, 2 origins) served 97.0% with no violation, while every process of one coordinator's host was killed and its command repeated 8 s later.

## Measurements

Release builds on a shared 32-core VM with a load average of 80 to 120, one run each. All promises held.

| Run | Commit | Served | Coded | Placement | Halftime CPU | Phone memory |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 phones, `--scale 100` | 21a05e1 | 88.0% | 78.3% | 55 s | 423 s | median 2.6 MB private |
| 32 phones, `--scale 1` (150 MB clips) | 21a05e1 | 62.5% | 54.2% | 20 s | 48 s | peak 34 MB resident |
| Demo on 2 cores, from `cargo install --git` | 569440d | 100% | 93.3% | 23 s | | |

```sh
xorcast workload generate --cells 3 --output large
xorcast run large --scale 100 --trace-frames --output results
xorcast workload generate --cells 1 --cell-size 32 --clips 16 --storage-mb 600 --burst-s 4 --demand 2 \
    --zipf 0.3 --bus-mbit-s 800 --origin-mbit-s 100 --output full-size
xorcast run full-size --scale 1 --trace-frames --output results
```

The first two runs had their caches on tmpfs. The demo took 86 s, 2.4 GiB of disk and 771 MiB of anonymous memory and page tables. With 3,000 phones the harness used 3.4 CPU seconds during halftime, and replayed no phone's event more than 9 ms late.
