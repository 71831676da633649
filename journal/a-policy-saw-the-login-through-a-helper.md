# The gateway still saw past three kinds of policy

**Found by** the tester of clients' records (a model).

**How it showed.** The gateway served another tenant's row, and acknowledged a delete that it did not make. The policy reached `session_user` through a second function or a view, or the application's login had a default role.

**Cause.** [The earlier fix](the-gateway-saw-past-a-policy.md) looked only at a policy and the functions that it calls itself, and took the login for the role.

**Fix.** It follows functions, views and other tables' policies by name, to any depth. The transaction takes the role that the login's session would start in.
The same tester found a table refused whose policy only quoted `'system_user'`, so comments and quoted text no longer count.

**What is left.** A name that is put together at run time is not found.

**Cost.** Each transaction of the gateway reads the roles' settings, and on a table with row security searches more text. Planning that statement made a lone read take 3.5 ms on a busy machine, so each connection now prepares it, and the read takes 1.3 ms.

**Tests.** `TestGatewayRefusesAPolicyThatReachesTheLoginAtAnyDepth`, `TestGatewayTakesTheRoleThatALoginStartsWith`.

The tester of this fix (a model) found that another table's policy counted though it was for another role. Only those that bind the user's reads count now.
