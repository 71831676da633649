package side

import "time"

// Reigns remembers, outside a database, how far its line of primaries has come. A former primary cannot know that it is one.
type Reigns interface {
	// Raise notes a reign of a line, and returns the latest that is known. It says whether that includes what the control plane knows.
	Raise(line int, reign uint64) (latest uint64, informed bool)
	// Heard returns when the control plane last told what it knows.
	Heard() time.Time
}
