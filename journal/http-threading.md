# HTTP: one thread per connection

## Problem

A request blocks on the catalog, on fsync and on other nodes. An upload must be able to replace `100 Continue` with a
refusal, feed two peers from one thread, and move large bodies without copies. A node must hold more than 1,000
connections.

## Options

| Option | Assessment |
|---|---|
| Asio coroutines with Beast's streams | Not built. Every blocking disk and catalog call needs a hand-off to a pool, and Beast's templates reach every caller |
| Beast's synchronous streams | Not built. They have no timeouts |
| Threads on non-blocking sockets with `poll`, Beast only as the parser | Chosen. Handlers are straight-line code, and Beast is in `connection.cc` alone |

Bodies with a length go directly between the socket and the caller's buffer; only the bytes that arrived with the head
are copied. Chunked bodies are copied once. Cancellation is `shutdown(2)` from a stop callback, so a wait needs no second
descriptor.

## Measurements

`ninja -C build/release http-loopback && build/release/bin/http-loopback [CERTIFICATE KEY]`: client and server in one
process, data in memory, no token check, 1 s per figure. Ranges of three alternating runs on a 32-core AMD EPYC virtual
machine **with a load average of about 100 from other work**, so they are noisy and understate an idle machine.

| Load | Plain | TLS |
|---|---|---|
| 2-byte GET, 1 connection | 24,000-30,000 /s | 16,000-23,000 /s |
| 2-byte GET, 16 connections | 81,000-176,000 /s | 39,000-117,000 /s |
| 2-byte GET, 1,000 connections | 64,000-175,000 /s | 35,000-72,000 /s |
| 64 MiB GET, 1 connection | 1.5-1.9 GB/s | 0.26-0.46 GB/s |
| 64 MiB GET, 8 connections | 4.7-10.6 GB/s | 1.5-2.2 GB/s |

One `iperf3` stream between those runs reached 1.6-2.0 GB/s, so a plain connection is near the kernel's limit, and 1,000
threads keep 79-99% of the request rate of 16 (62-91% with TLS).
TLS is four to six times slower per stream. It has not been profiled;
OpenSSL makes one system call per 16 KiB record, and larger socket writes or kernel TLS are the next things to try.

## Wrong guesses

- The first mapping sent a transient PUT failure as 507, to avoid the 500 and 503 on which `gfal-copy` exits 0. That makes
  an outage look like a full buffer; 504 also exits non-zero, and is used instead.
- `boost::urls::encode` asserts that `%` is not in the unreserved set. A set of all printable characters aborted the
  process on an error message with invalid UTF-8; a unit test found it.
