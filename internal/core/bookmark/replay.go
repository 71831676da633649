package bookmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// partPatience is how long a part of the standby has to show its cursors, where the log can be opened without them.
const partPatience = 500 * time.Millisecond

var errRestarted = errors.New("the live side has restarted, so its log is opened and checked again")

// Evidence is what replay knows of a stream beside the standby's cursors.
type Evidence struct {
	// Since is as for Farthest, and Applied a commit that the bookmark must cover.
	Since, Applied uint64
	// Vetted is the boot of the live side against which every cursor has been checked, or 0.
	Vetted int64
}

// OpenForReplay is Open after a look at the standby's cursors. It returns the boot that is vetted from then on.
//
// The farthest cursor may be on any part. But a log goes back only with a restart or a change of its server, so
// within a boot that has been vetted, a part that is silent is not waited for: see journal/replay-begins-beside-a-dead-shard.md.
func OpenForReplay(ctx context.Context, d plan.Direction, request side.LogRequest, known Evidence) (_ side.Log, vetted int64, _ error) {
	boot, err := bootOf(ctx, d)
	if err != nil {
		return nil, 0, err
	}
	whole, look := true, Farthest
	if boot != 0 && boot == known.Vetted {
		whole, look = false, farthestAtHand
	}
	stored, applied, err := look(ctx, d.Standby, request.Stream, known.Since)
	if err != nil { // it is not the live side's, and must not be blamed on it
		return nil, 0, fmt.Errorf("read replay's positions on the closed side: %s", err.Error())
	}
	request.Farthest = func(ctx context.Context) (side.Position, error) {
		if whole {
			return stored, nil
		}
		farthest, _, err := Farthest(ctx, d.Standby, request.Stream, known.Since)
		if err != nil {
			err = fmt.Errorf("read replay's positions on the closed side: %s", err.Error())
		}
		return farthest, err
	}
	log, err := Open(ctx, d.Live, request, stored, max(applied, known.Applied))
	if err != nil {
		return nil, 0, err
	}
	if after, err := bootOf(ctx, d); err != nil || after != boot {
		log.Close()
		return nil, 0, cmp.Or(err, errRestarted)
	}
	return log, boot, nil
}

// bootOf returns 0 if the live side cannot tell, or the standby has no parts that could go on alone.
func bootOf(ctx context.Context, d plan.Direction) (int64, error) {
	if d.Live.As.Booter == nil || d.Standby.Layout().AllParts() == 1 {
		return 0, nil
	}
	return d.Live.As.Booter.Boot(ctx)
}

// farthestAtHand is Farthest without the parts that are silent.
func farthestAtHand(ctx context.Context, standby side.Side, stream int, since uint64) (stored side.Position, applied uint64, err error) {
	brief, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	found := make([]side.Cursors, standby.Layout().AllParts())
	err = fanout.Run(brief, len(found), fanout.NoLimit, func(ctx context.Context, part int) (err error) {
		if found[part], err = standby.PartCursors(ctx, part); err != nil && side.Classify(err) == side.Passing {
			return nil
		}
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err()
	}
	stored, applied = farthestOf(found, stream, since)
	return stored, applied, err
}
