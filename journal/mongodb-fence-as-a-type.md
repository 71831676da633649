# MongoDB's fence is a type of its own

## The problem

`mongo.Side` had grown to over 300 methods. The roles, the write block and the shutters were among them, and any of those could call replay, the copy or the gateway's transactions.
Nothing showed what the fence depends on.

## The options

A graph of the calls showed that the fence has 65 methods, and needs about 40 others: the stored state, transactions, the clock and a few commands on collections.

| Option | Outcome |
|---|---|
| A `fence` that embeds `*Side` | Not built. It renames the methods and forbids nothing |
| A package | Not built. The stored state is one document, whose fields the fence, replay and the lifecycle all change. All of it would have to be exported |
| Three types in one package | Chosen |

## The choice

`database` has the connection and the stored state, in 43 methods. `fence` stands on it, with 65. `Side` has both, and 219 methods of its own. The compiler now keeps the fence from reaching back.

Only one call went the wrong way. Making a side ready for a switch also releases the collections of tables that have left, which is the lifecycle's work and itself fences users.
So `ajar` and `ReadyToFreeze` stay on `Side`, and call the fence.

Some files now hold methods of two types, and `Side` is still large. Indexes and validators are the next group that could leave it.

## A special case that went with it

A router can run out of time in a read of its own on a config secondary that is behind. Any command can set that off, and only `ReadyToSeal` named the cause.
The driver has no hook through which an error can be changed. So the naming is now in `call.Lasting` and `call.All`, which durable commands, transactions, snapshot reads, change streams and queries pass.
A few single calls, such as a `FindOne` outside a transaction, pass neither, and give the server's own words.
