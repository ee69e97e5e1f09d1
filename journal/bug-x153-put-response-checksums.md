# X153: a push ignored checksums in the response to PUT

**Found by** an independent black-box test of the clients, run by a model.

**Symptom.** A wrong `Content-MD5` in an empty 201 was accepted. A correct `Digest` there did not satisfy
`RequireChecksumVerification` if the destination refused HEAD.

**Cause.** X66's fix took every `Content-*` field for a checksum of the response's body without checking that. Only HEAD's
checksums counted as verification.

**Fix.** Each checksum must be that of the file or of the body, and one of the file counts.

**Test.** `test_response_to_put_alone_verifies_a_push` in `tests/system/test_third_party_copy.py`.
