# The gateway's commits were less durable than the application's

**Found by** the tester who checked clients' records (a model).

**How it showed.** With `synchronous_commit = local` on the server and `on` for the application's role, a failover lost 50 payments that the gateway had acknowledged.
After a reload to `off`, a crash lost dozens.

**Cause.** A session raised the setting only if it was `off` when it connected. Otherwise it followed the server's file, and taking a role applies none of that role's settings.

**Fix.** Every session sets it, so no reload lowers it. Where the server has a synchronous standby, the gateway always waits for it, and with `remote_apply` if the server or any of `app_users` has that.
The first try had all of Tidemark's sessions wait. That would have stopped a migration on a `local` server whose standby is away, for writes that no client is told of.

**Cost.** On a `local` server the gateway now waits for the standby, and is `unavailable` without it.

**Test.** `TestGatewayCommitsDurablyWhateverTheServerIsSetTo`.
