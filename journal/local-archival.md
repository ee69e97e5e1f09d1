# Archiving from local replicas

**Problem.** On machines whose network runs on their two cores, network bytes are CPU time. With 32 workers, an ingested
byte crossed the network 4.07 times: from the client, to the second replica, and to two drives. The floor is 2, if both drives
read on their own machine. The run used 122 of the 292 MB/s per machine that `iperf3` reached, and half of the CPU time, so
the guess that these bytes decide the run was wrong at 32 machines and 500 MB files.

## Options

| Option | Outcome |
|---|---|
| Put the second replica on the machine that has the dataset's mount | Not built. The replicas are placed before the first catalog call, and it saves one byte at most |
| Claim local jobs first, with the usual number of mounts | Not built. Local reads are faster, so the scheduler would start fewer mounts, and fewer jobs would be local |
| **A mount in every library, claims by location, and the second replica next to the other pool** | `local_archive_wait_s`. Off by default, because it gives up dataset placement |

Twelve workers on one machine wrote 80 files of 200 kB to one directory, with drives of 1 MB/s; the settings alternated.
Network bytes are computed from where the copies were written, not counted on a link. The setting's three parts were not
measured separately.

| `local_archive_wait_s` | Copies written next to a replica | Network bytes per byte | Tapes with the dataset | Archive wait p50, worst, s |
|---|---|---|---|---|
| 0 | 27 of 160 | 3.66 | 6 | 2.0, 4.6 |
| 0 | 28 of 160 | 3.65 | 6 | 1.9, 4.5 |
| 0 | 21 of 160 | 3.74 | 6 | 1.9, 4.5 |
| 10 | 159 of 160 | 2.01 | 12 | 1.3, 10.5 |
| 10 | 158 of 160 | 2.02 | 12 | 1.3, 10.5 |
| 10 | 159 of 160 | 2.01 | 12 | 1.3, 10.7 |

## Changes that are always on

Their gains were not measured by themselves.

- Scratch tapes were taken by id, and so from the first few machines, on both drives. Each library of a pool now gets one
  write mount before any gets two, and scratch tapes come from the library with the most. Pools of one library are
  unaffected: the simulator's reports for `lab_day.py --load 5.5` are identical for seeds 1 to 3.
- Replicas avoided a slow node, but an upload through its gateway still ran at its speed. With 1% of the gateways slow, that
  is the p99. A client with another endpoint now sends `Prefer: fast-gateway`, and a slow gateway refuses it before the body.

Not built: a choice among the tape servers of one library by their spare bandwidth.

## On many machines

The option carried the [run on 500 machines](large-run.md), with 2.48 network bytes per ingested byte. An earlier attempt had
asked for 511 machines, and was refused. These two runs on 32 two-core workers came before both, with the option off. The build was
7c99c7a with an early form of the spread of write mounts, and `iperf3` gave 292 MB/s per machine.

| | 500 MB files | 2 to 10 GB files |
|---|---|---|
| Window | 90 s | 140 s |
| Faults | Primary cut off; one slow worker | Primary cut off |
| Archived; recalled, MB/s | 844; 356 | 492; 345 |
| PUT p50, p99 | 5.6, 13.9 s | 48, 93 s |
| Network bytes per ingested byte | 4.07 | 5.45 |
| Failed operations, live nodes expired, violations | 0 | 0 |

With a dozen files, the window's edges could explain the 5.45; it was not examined.
