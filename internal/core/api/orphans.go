package api

import "encoding/json"

// Orphans lists the rows that break a foreign key of the side that is not live, past the
// first so many. Its page is empty after the last. They block a switch, although the sides are equal.
var Orphans = Call[int, []Orphan]{"orphans"}

// Orphan is one such row.
type Orphan struct {
	Table  string          `json:"table"`
	Key    json.RawMessage `json:"key"`
	Detail string          `json:"detail"`
}
