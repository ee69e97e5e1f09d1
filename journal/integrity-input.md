# Integrity input, and what third-party copy calls success

**Problem.** Only the first `Digest` line was read, and only its Adler-32. A wrong `Content-MD5`, `Repr-Digest`,
`Content-Digest` or trailer got 201. A third-party copy checked only what HEAD reported, and took any 200 for a stored file.

## Checksums

| Option | Verdict |
|---|---|
| Refuse every field but `Digest: adler32` | Smallest, but it breaks clients that send a correct `Content-MD5` |
| Always compute every hash | Four cryptographic hashes on every upload, for a few clients |
| Compute the hashes that the head names or that `Trailer` announces | Chosen. A request without them makes no extra pass over the bytes |

One verifier serves PUT, pull, push and JSON bodies. An unknown algorithm is refused in a request, although RFC 9530
allows ignoring it, because the client would believe that it was checked. In a response it is skipped: the user of a copy
cannot change what the remote server offers.

A case that was easy to miss: a repeat with the same `Idempotency-Key` answered 201 without reading the body, whatever
its checksum said.

## rclone's COPY

rclone sends the COPY of RFC 4918, takes any 2xx for success, and then deletes a destination whose size differs. If the
sizes are equal, nothing reveals the failure. So such a client must never get 202 before the outcome is known.

| Option | Verdict |
|---|---|
| Copy within the archive | Not built. rclone 1.60 sends `Overwrite: F`, so an existing destination would be refused anyway |
| Answer 501 if the destination is the request's own host | Chosen, but a proxy that rewrites `Host` defeats it |
| Send no marker to a COPY that has `Overwrite` and no field of third-party copy | Chosen too: every failure then has an error status |

## Escaping in PROPFIND

A mock server listed one file for each special character, raw and escaped, to gfal2 2.21.3, davix 0.8.4 and rclone 1.60.1.

| Characters | `href` | `gfal-copy -r` | `davix-get -r` | `rclone copy` |
|---|---|---|---|---|
| `! $ & ' ( ) * + , : ; = @` | raw | right | right | right |
| Any | escaped | saves the escaped name | omits the file | right |
| Space, `é`, and `" < > [ ] { }` and the like | raw | omits the file | right | right |
| `#`, `?` | raw | omits the file | right | fails |
| `%` | raw | right | right | omits the file |

So the first group is raw. No spelling of the others suits both gfal2 and davix; they stay escaped, as RFC 4918 requires.
Choosing by `User-Agent` was rejected, because it would send invalid URLs to every program that uses the davix library.
