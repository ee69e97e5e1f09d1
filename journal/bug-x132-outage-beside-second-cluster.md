# X132: a second cluster hides an outage

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** With two clusters in one Prometheus, stopping one activated no alert.

**Cause.** `FtaStatusUnavailable` used `absent()` over all jobs.

**Fix.** A recording rule remembers each job that has reported, for as long as it is scraped, and the alert fires for each
that is silent. A job that has never reported cannot be told from another program's, so it is covered only if no job reports.

**Test.** `outage of one cluster of two` in `deploy/alerts_test.yml`.
