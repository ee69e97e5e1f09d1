# X115: HAProxy keeps a gateway that is cut off from the catalog

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** A third of the requests through the proxy failed after 30 s, although two gateways worked.

**Cause.** `/healthz` did not depend on the catalog.

**Fix.** With `catalog=connected` it fails once no heartbeat was answered for `lease_timeout_s`. The shipped configuration
asks for that, and lists the nodes again as unchecked backups, so that requests still wait through a failover. Changing the
plain check was rejected: existing configurations would drop every connection during a failover.

**Test.** `test_proxy_health.py`.
