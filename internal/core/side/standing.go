package side

import "errors"

// Standing is what a shard says of its place in a migration. A restore changes it without notice,
// so the control plane keeps holding it to its own record.
type Standing struct {
	// Fence is zero if the shard has no record of Config.Migration.
	Fence Fence
	// Unfinished says that a Prepare, MoveFence or Retire of that migration has stored its outcome,
	// and was cut off before it had brought it about. Making the call again finishes it.
	Unfinished bool
	// PlanRevision is the latest Config.PlanRevision of that migration that has worked on the shard.
	// It is 0 if the side stores none, or has forgotten the migration at its end.
	PlanRevision uint64
	// Occupant is nil if the store cannot tell.
	Occupant *Occupant
}

// Prepared reports whether the shard has a record of the migration.
func (s Standing) Prepared() bool { return s.Fence.Step != 0 }

// Occupant is the migration whose fence a store has, or last had, whichever one it was opened for.
type Occupant struct {
	// Migration is empty if there is none.
	Migration string
	// Finished says that it has left the store. Only PostgreSQL says so, and only when it is not Prepared.
	Finished bool
	// Closed says that it, or one before it, has closed all of Config.Tables. Only a source that is not Prepared says so.
	Closed bool
	// Unsure says that Closed could not be read.
	Unsure bool
	// Earlier has, oldest first, the migrations before it of which a trace is left. On a source those have finished.
	Earlier []string
}

// StandingOf makes a Standing of what Fencer.Fence has returned.
func StandingOf(fence Fence, err error) (Standing, error) {
	if errors.Is(err, ErrNotPrepared) {
		return Standing{}, nil
	}
	return Standing{Fence: fence}, err
}
