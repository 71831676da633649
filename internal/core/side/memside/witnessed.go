package memside

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

type witnessed struct{ of *conn }

var _ side.Witnessed = witnessed{}

// restart is a restore of a shard. The commits after it have its epoch.
type restart struct{ after, epoch uint64 }

func (sh *shard) markOf(commit uint64) side.Mark {
	mark := side.Mark{Commit: commit}
	for _, r := range sh.restarts {
		if r.after < commit {
			mark.Epoch = r.epoch
		}
	}
	return mark
}

func (w witnessed) Engine() string { return "memside-" + string(w.of.store.options.Role) }

func (w witnessed) Identify(context.Context) (string, error) { return w.Engine() + " 1", nil }

// RunsSince knows of no replica that outlasts a restore.
func (witnessed) RunsSince(context.Context, int, side.Mark) bool { return false }

func (w witnessed) Show(ctx context.Context, shard int, seen side.Mark) (side.Mark, error) {
	return ask(ctx, w.of, Call{Method: "Show", Shard: shard}, func() (side.Mark, error) {
		sh := w.of.store.shards[shard]
		if seen.Commit > sh.head().Commit || sh.markOf(seen.Commit).Epoch != seen.Epoch {
			return side.Mark{}, side.ErrAhead
		}
		return sh.markOf(sh.head().Commit), nil
	})
}
