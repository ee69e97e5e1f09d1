# The watchdog of a node

A buffer node once froze for 11 minutes and left no evidence (`defects.md`).

| Way to notice it | Result |
|---|---|
| The age of the last successful heartbeat | Fires in every catalog outage, and after SIGSTOP |
| A request to the node's own `/healthz` | Fires at the connection limit, and takes none of the role's locks |
| Context switches of each thread, from `/proc` | Cannot tell an idle thread from a deadlocked one |
| Scopes around work of bounded duration, aged by the watchdog's own ticks | Chosen. No tick passes while the process is stopped, and a catalog call that ends in `unavailable` resets all scopes |

Request and drive threads have no scope, because they can wait indefinitely for a client or a tape. A deadlock among them
is noticed only if it holds a lock that a watched thread needs, as the heartbeat's report does for the replica table.
