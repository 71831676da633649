# A client committed to a target that was left, and a reader read a closed source, without end

**Found by** a tester (a model).

**How it showed.** After `rollback --without-target` with the primary shard dead, 20 of 20 writes were acknowledged on the healthy shard. A client with a reader's login read frozen rows after `finish`.

**Cause.** A client kept its route until a side refused it. Neither of these is ever refused.

**Fix.** A route lives for 2 s from the moment that it was asked for, and is renewed in the background after 1 s. On the target it is checked again just before the commit. A rollback without the target keeps the source closed for 3 s after its decision: one for the gateways to hear of it, and then a route's life. Any node that carries the decision out waits so.

Keeping the old route whenever no gateway answers would have left both bugs one fault away. Never keeping it would stop payments whenever the gateways are down. So an expired route is used only where it cannot be wrong:

| Route | With no gateway |
|---|---|
| To the source | Used if the login may write one of the tables, which a closed source lets nobody do |
| To the target, marked `final` after `finish` | Used, and never renewed |
| Any other to the target | The call waits |

Treating `switching` as the end of a route would have hidden the wait, but that mark can stay on a healthy target for as long as the source is down.

A second tester (a model) found that an idle table never heard that its route was final. The first final route now has the others renewed. Only that tester's script shows this. A client that makes no call between `finish` and the gateways' end still needs one.

**Tests.** `TestEachClientOutlastsAnotherRoutersWriteADeadRouterAndADeadShard` holds a transaction open through the rollback. `TestEachClientKeepsARouteOnlyWhileThatCannotBeWrong` has the reader and the silent gateway.

**Cost.** That rollback takes 3 s longer. A busy client asks for each table's route once a second. Between a cutover and `finish`, its calls need a gateway. A commit that was already on its way is stranded like those before it, and a gateway that is cut off, which the command names, can still renew a route.
