# Revocation, key rotation, certificate reload and the access log

**Problem.** Nothing recorded who read or wrote a file. A leaked token could be stopped only by replacing the signing key
and restarting every node, and a renewed certificate needed a restart too.

The alternatives below were rejected by reasoning, and not built.

## Revocation

| Option | Verdict |
|---|---|
| Ask the catalog on each request | One more call per request |
| A file on each machine | A machine that is down during the copy stays open |
| Each node polls the list | Idle load that grows with the node count |
| The heartbeat's answer carries a version, and a node fetches the list when that changes | Chosen: no idle call, and one call per node and change |

- A token's id is a hash of its header and claims. A hash of the whole text could be evaded, since an ECDSA signature has
  a second valid form; `jti` is optional.
- A signed URL used to name no user. It now carries the subject, the token's id and `iat`, so the same check covers it, and
  its reads count for the user's fair share instead of one shared `signed-url` user.
- Entries never expire, and a node fetches the whole list. That suits revocations by an operator, not by the million.

From the start of `fta token revoke` until all 9 nodes of a local cluster answered 401: 0.50 to 0.99 s in 15 trials.

## Keys and certificates

Keys stay out of the catalog, whose backups would otherwise let their reader create tokens. With one step, a node would sign
before the others could verify; so a key is first accepted everywhere, then activated, and the old one retired last.

A TLS context looks at its files at most once a second, when a connection opens. Catalog members have dropped root and
cannot read the key again. A privileged helper process would share the member's process tag, by which its other children are
killed; so the launcher writes the copies, with the file system user id of the directory's owner.

The first version of `reload-certificates` only parsed the files, and the system test showed that it handed an expired
certificate to the members. The command and the nodes now share one check, which also requires trust by `tls_ca_file`.

## Access log

A `write` on the request's thread would let the log's disk delay transfers, so one thread writes every 20 ms. CPU time of
the buffer node per request in µs, three alternating runs of 20,000 requests on 4 connections (one 4-core VM, the `-O1`
test build):

| Request | Log off | Log on |
|---|---|---|
| OPTIONS, which does nothing else | 19.5, 20.0, 18.5 | 26.0, 16.5, 22.5 |
| HEAD | 149.5, 122.5, 129.5 | 168.5, 126.0, 140.0 |

The medians differ by 3 and 10 µs, which is less than the spread of the runs.

## Edited settings

An `up` that refuses an edited inventory outright would stop the systemd timer from restarting a crashed node during a
rolling change. One that restarts nodes by itself would restart all machines within 30 s. So `up` starts what is down with
the values in use, and then fails with the list of pending changes.
