# Recovery times

The published times predated the [bound on lease expiry](lease-expiry.md) and other changes to the catalog and the scheduler, so they
were measured again on `de37525`:

```sh
taskset -c 0-7 bench/failover.py --trial-count 1 --scenarios scheduler tape buffer primary --faults kill   # or pause
```

SIGKILL and pause alternated five times on a 32-core AMD EPYC VM, each after a short data-path benchmark. The earlier figures are
ranges of five trials. Those of `e5c0f93` are from a VM with 8 cores in all, so the differences are not attributable to the code.

| Seconds | Fault | Target | Published first | Published in `e5c0f93` | `de37525` |
|---|---|---|---|---|---|
| Scheduler takeover | SIGKILL | 5 | 3.0-3.2 | 3.0-3.2 | 3.11, 3.11, 2.95, 2.98, 3.01 |
| | Pause | 5 | 3.0-3.4 | 2.9-3.2 | 2.95, 3.10, 3.05, 3.04, 3.02 |
| Reassignment of a tape server's jobs | SIGKILL | 10 | 4.0-4.2 | 3.8-4.5 | 4.18, 4.19, 4.14, 4.08, 4.01 |
| | Pause | 10 | 3.8-4.3 | 4.0-4.4 | 4.32, 4.12, 4.26, 4.16, 4.03 |
| Buffer node: gap between PUTs | SIGKILL | 2 | 0.21-0.26 | 0.18-0.22 | 0.07, 0.09, 0.10, 0.06, 0.09 |
| | Pause | 2 | 1.57-1.66 | 1.60-1.69 | 1.54, 1.61, 1.64, 1.55, 1.64 |
| Buffer node: two replicas again | SIGKILL | 60 | 9.9-15.0 | 7.8-9.9 | 6.37, 8.18, 7.44, 6.12, 6.73 |
| | Pause | 60 | 11.4-15.4 | 8.5-10.8 | 6.58, 7.55, 7.56, 6.41, 7.22 |
| Catalog primary: gap between PUTs | SIGKILL | 12 | 5.4-7.7 | 5.0-7.1 | 7.07, 7.14, 7.27, 4.96, 7.03 |
| | Pause | 12 | 6.4-8.7 | 6.5-8.9 | 6.67, 8.86, 7.35, 6.65, 6.60 |

The failed tape server held 30 to 47 jobs, and the failed buffer node 3,858 to 4,027 unarchived files. No trial had wrong bytes or
an operation that never succeeded. The catalog trials had no failed request, and lost neither of their two mounts. In 6 of the
10 buffer trials, the load retried one or two attempts that failed with `unavailable`. The synchronous standby's loss was not
measured again.

The catalog primary's trials were repeated on `1a0cd4f`, whose processes [search less often](scale-out.md#nine-processes-and-slow-members)
for the primary. The gaps were 7.89, 8.02, 7.26, 9.31 and 6.09 s after SIGKILL, and 6.68, 7.78, 8.77, 6.89 and 7.48 s after a
pause: the mean rose by 1.0 and 0.3 s. No request failed and no mount was lost. Ten trials just before these lost no mount
either, but their gaps were not kept.

## The cut-off machine on 0d23ab8

With the members on 8-core VMs, three trials of `bench/cut_off.py` took 5.8 to 7.1 s until the promotion, 13.9 to 16.5 s until mounts
were assigned, and 11 to 16 s until the full rate. The worst PUT took 15.0 to 18.6 s. The first build with our own election took 0.65 to
0.68, 2.57 to 2.67 and 2 s, with a worst PUT of 1.15 s. The figures in the manual are from members with 4 cores.
