package leader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/chansync"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const marksInterval = 250 * time.Millisecond

// marks is how far the built-in engines' shards are known to have come, from
// the gateways' calls and the leader's own. It outlasts migrations.
type marks struct {
	side.Witnesses
	// saving guards saved.
	saving chansync.Lock
	saved  side.Testimonies
}

func (m *marks) load(ctx context.Context, term *records.Term) (err error) {
	m.saving = chansync.NewLock()
	m.saved, err = term.LoadMarks(ctx)
	m.Hear(m.saved)
	return err
}

// Testify implements api.Testify.
func (l *Leader) Testify(_ context.Context, heard side.Testimonies) (side.Testimonies, error) {
	l.marks.Hear(heard)
	return l.marks.Testify(), nil
}

func (l *Leader) keepMarks(ctx context.Context) {
	for retry.Sleep(ctx, marksInterval) == nil {
		l.note(ctx, "save the engines' marks", l.saveMarks(ctx))
	}
}

func (l *Leader) saveMarks(ctx context.Context) error {
	m := &l.marks
	if err := m.saving.Acquire(ctx); err != nil {
		return err
	}
	defer m.saving.Release()
	now := m.Testify()
	if reflect.DeepEqual(now, m.saved) {
		return nil
	}
	err := l.term.SaveMarks(ctx, now)
	if err == nil {
		m.saved = now
	}
	return err
}

// forgetMarks accepts some stores as they are, and makes that durable.
func (l *Leader) forgetMarks(ctx context.Context, urls ...string) error {
	l.marks.Forget(urls...)
	return l.saveMarks(ctx)
}

// witnessLive fails unless every live shard holds all that it was seen to.
func (l *Leader) witnessLive(ctx context.Context, now schedule.Situation) error {
	live, ok := now.Direction.Live.(side.Witnessed)
	if !ok {
		return nil
	}
	witness := l.marks.Of(now.Sides.Config(now.State.Live).URL)
	return side.EachShard(ctx, now.Direction.Live, func(ctx context.Context, shard int) error {
		err := witness.Guard(shard, func(seen side.Mark) (side.Mark, error) { return live.Show(ctx, shard, seen) })
		if errors.Is(err, side.ErrUnavailable) && errors.Is(err, side.ErrLostData) {
			err = fmt.Errorf("%w: it has come back with an old or empty disk, and is not served", side.ErrLostData)
		}
		return plan.Blame(err, true, shard)
	})
}

// losses describes the shards that are not served because they have lost data.
func (l *Leader) losses() (urls, texts []string) {
	lost := l.marks.Testify().Lost()
	urls = slices.Sorted(maps.Keys(lost))
	for _, url := range urls {
		texts = append(texts, fmt.Sprintf("shards %v of %s came back with old or empty disks", lost[url], url))
	}
	return urls, texts
}

// AcceptLoss implements api.AcceptLoss.
func (l *Leader) AcceptLoss(ctx context.Context, _ api.Nothing) (api.Nothing, error) {
	urls, texts := l.losses()
	if len(urls) == 0 {
		return api.Nothing{}, errors.New("no shard is known to have lost data")
	}
	_, err := l.term.Change(ctx, func(e *records.Edit) error {
		if e.Stage == plan.Running {
			return errors.New("a migration is running, and its other side may hold the only copy; save what you need, then run `tidemark recopy`")
		}
		e.Event.Text = "accepted a loss: " + strings.Join(texts, "; ")
		return nil
	})
	if err == nil {
		err = l.forgetMarks(ctx, urls...)
	}
	return api.Nothing{}, err
}
