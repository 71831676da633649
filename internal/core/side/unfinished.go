package side

import "context"

// Gradual is a side whose Prepare, MoveFence or Retire first stores its outcome and then brings it about.
// Fence therefore cannot tell whether such a call was cut off.
type Gradual interface {
	// Unfinished reports whether one of this migration's has begun and not ended. Making the call again finishes it.
	Unfinished(ctx context.Context) (bool, error)
}

// Unfinished is Gradual's, for any side.
func (s Side) Unfinished(ctx context.Context) (bool, error) {
	if s.As.Gradual == nil {
		return false, nil
	}
	return s.As.Gradual.Unfinished(ctx)
}
