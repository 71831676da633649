package side

import "context"

// Mark names one commit of a shard's log. A shard that has gone back in time
// uses a commit's number again, but never with the same epoch.
type Mark struct {
	Commit uint64 `json:"c"`
	Epoch  uint64 `json:"e"`
	// Lost says that the shard has since been found without the commit.
	Lost bool `json:"lost,omitempty"`
}

// Witnessed is a side that can show that it has lost no commit. Its Execute
// shows that to its Witness before it does anything.
type Witnessed interface {
	// Engine names the kind of store. It does no I/O.
	Engine() string
	// Identify names the store that now answers. The name starts with Engine
	// and a space, and does not depend on any address.
	Identify(ctx context.Context) (string, error)
	// Show returns the mark of a shard's latest commit. It fails with ErrAhead
	// if the shard lacks the one given.
	Show(ctx context.Context, shard int, seen Mark) (Mark, error)
	// RunsSince reports whether one of a shard's replicas is known not to have restarted since a mark.
	RunsSince(ctx context.Context, shard int, seen Mark) bool
}

// Witness guards the calls to one open side. Package witness has the real one.
type Witness interface {
	// Guard makes a call that a shard refuses with ErrAhead unless it holds the
	// mark seen, and keeps the mark that the call returns. Once a shard has refused,
	// Guard makes no more calls to it until the store is accepted as it is, and fails with
	// ErrLostData, as it does for a store in another's place. Its own errors are also ErrUnavailable.
	Guard(ctx context.Context, shard int, call func(seen Mark) (Mark, error)) error
	// Admissions fails as Guard does if the store is in another's place. It rises each time
	// that a store is accepted as it is, and is 0 only for NoWitness.
	Admissions(ctx context.Context) (uint64, error)
}

// NoWitness lets every call through.
type NoWitness struct{}

// Guard only makes the call.
func (NoWitness) Guard(_ context.Context, _ int, call func(seen Mark) (Mark, error)) error {
	_, err := call(Mark{})
	return err
}

// Admissions is always 0.
func (NoWitness) Admissions(context.Context) (uint64, error) { return 0, nil }

// WitnessOf returns the witness of the store that this configuration opens.
func (c Config) WitnessOf(store Witnessed) Witness {
	if c.Witness == nil {
		return NoWitness{}
	}
	return c.Witness(store)
}
