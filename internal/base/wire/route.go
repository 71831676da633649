package wire

import "time"

// RouteLife is how long after asking for it a client of the databases' own drivers may commit by a route to the target.
// A rollback that cannot close the target waits for that. The Node.js and Python clients have the same figure.
const RouteLife = 2 * time.Second
