package side

import (
	"errors"
)

// OrphanInTheWay is the one Reason of a Rejection that needs nothing of the operator. The row is stored once it has passed.
const OrphanInTheWay = "a chunk's move has left an old copy of the document on the shard that it now belongs to, " +
	"and it can be written once MongoDB has deleted that, after orphanCleanupDelaySecs"

// OrphansError is a Vetter's failure over rows that break a rule.
type OrphansError struct{ Err error }

func (e OrphansError) Error() string { return e.Err.Error() }
func (e OrphansError) Unwrap() error { return e.Err }

// IgnoringOrphans returns any failure but an OrphansError.
func IgnoringOrphans(err error) error {
	if _, orphans := errors.AsType[OrphansError](err); orphans {
		return nil
	}
	return err
}
