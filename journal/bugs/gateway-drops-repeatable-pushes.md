# The gateway gave up on pushes that could succeed

**Found by** model-run tests against mock services. APNs's `IdleTimeout` dropped a push, and one 404 from a reverse proxy deleted an endpoint.
An access token that FCM had rejected, and HTTP/2 connections that had stopped answering, were used again and again.

**Cause.** Nearly every 4xx counted as final, and a repetition changed neither connection nor credentials.

**Fix.** [One table](../../docs/push.md#answers-of-push-services) now treats errors of the connection, the credentials and the settings as
repeatable. A timeout replaces all connections of its service, at most every 30 s. A rejected token is renewed, at most once a minute for FCM and
once in 20 minutes for APNs, and one FCM login serves all waiting pushes. A 404 is final after six hours. Found by reading: FCM's error code can be
in any of its details, its 429 needs a minute's delay, and the address guard refused every IPv4-only service behind DNS64.

**Rejected.** HTTP/2 PINGs miss a load balancer that answers them for a dead backend. Connections for each Web Push origin would let members
fill the gateway's memory.

**Cost.** An expired endpoint that answers 404 gets about 35 more requests. One silent Web Push server makes the gateway reconnect to all
others every 30 s.

**Tests:** `service_failures` in `selkie-gateway`, and `endpoint_is_gone_only_after_hours_of_nothing_but_404`. No real service was reached.
