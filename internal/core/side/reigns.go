package side

import (
	"errors"
	"time"
)

// ErrNoFormer says that a side which wants a former primary has none to use.
var ErrNoFormer = errors.New("no former primary takes writes")

// Reigns remembers, outside a database, how far its line of primaries has come. A former primary cannot know that it is one.
type Reigns interface {
	// Raise notes a reign of a line, and returns the latest that is known. It says whether that includes what the control plane knows.
	Raise(line int, reign uint64) (latest uint64, informed bool)
	// Heard returns when the control plane last told what it knows.
	Heard() time.Time
}

// FormerCloser is the Reigns of whoever closes former primaries.
type FormerCloser interface {
	// MetFormer is called whenever a side passes over a former primary that takes writes.
	MetFormer(address string)
	// WantsFormer returns the address of such a server, if the side is to use that and no other.
	WantsFormer() string
}
