package replay_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// sharded has the layout of MongoDB on eight shards.
type sharded struct{ side.Store }

func (s sharded) Layout() side.Layout {
	layout := s.Store.Layout()
	layout.Parts, layout.PartLanes = 8, 4
	return layout
}

// arranged gives the cursors of its parts, and stages nothing.
type arranged struct {
	side.Arranger
	store side.Store
}

func (a arranged) Landed() []*record.Table { return nil }

func (a arranged) PartCursors(ctx context.Context, _ int) (side.Cursors, error) {
	return a.store.Cursors(ctx, 0)
}

// strain is a feed of 36 lanes, one of which has a backlog of one row's versions.
type strain struct {
	*memtest.Pair
	feed *replay.Feed
	// apply stands in for the standby, for each batch with changes.
	apply func(ctx context.Context, bytes int, deliver func(context.Context) error) error

	// restarts has a failure end the feed, and another begin.
	restarts bool

	mu     sync.Mutex
	sent   []int
	values []int64
}

const versionBytes = 10_000

var usualBytes = replay.BatchBytes(36)

func strainStory(t *testing.T, tell func(*testing.T, *strain)) {
	story(t, memside.Options{BatchChanges: 4}, memside.Options{Lanes: 36}, func(t *testing.T, p *memtest.Pair) {
		s, config := &strain{Pair: p}, p.FeedConfig()
		standby := config.Direction.Standby.Store
		config.Direction.Standby = side.Side{Store: sharded{standby}, As: &side.Capabilities{Arranger: arranged{store: standby}}}
		p.Table.EveryVersion, config.Outlast = true, func(error) {}
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			batch, _ := call.Request.(side.Batch)
			if len(batch.Changes) == 0 {
				return deliver(ctx)
			}
			s.mu.Lock()
			s.sent = append(s.sent, len(batch.Changes)*versionBytes)
			s.mu.Unlock()
			return s.apply(ctx, len(batch.Changes)*versionBytes, deliver)
		})
		s.feed = replay.NewFeed(config)
		tell(t, s)
	})
}

// drain writes so many bytes of versions, and requires the standby to take each once and in order. It returns the sizes of the batches sent.
func (s *strain) drain(t *testing.T, bytes int) []int {
	t.Helper()
	first, note := len(s.values) == 0, record.TextValue(strings.Repeat("x", versionBytes))
	for range bytes / versionBytes {
		s.values = append(s.values, int64(len(s.values)))
		s.Source.Write(s.Table, s.Key(1), record.NewRow(record.IntValue(1), record.IntValue(s.values[len(s.values)-1]), note))
	}
	if first {
		go func() {
			for config := s.feed.Config; s.restarts && t.Context().Err() == nil; {
				config.Outlast = nil
				_ = s.Run(t.Context(), replay.NewFeed(config))
			}
			if err := s.Run(t.Context(), s.feed); t.Context().Err() == nil {
				t.Errorf("the feed ended with %v", err)
			}
		}()
	}
	for began := time.Now(); len(s.History(s.Target, 1)) < len(s.values) && time.Since(began) < 3*time.Minute; {
		time.Sleep(time.Second)
	}
	if got := s.History(s.Target, 1); !slices.Equal(got, s.values) {
		t.Fatalf("the standby has had %d versions of %d", len(got), len(s.values))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sent := s.sent
	s.sent = nil
	return sent
}

func TestASlowStandbyKeepsTheUsualBatches(t *testing.T) {
	for name, takes := range map[string]func(bytes int) time.Duration{
		"it is far":        func(int) time.Duration { return 300 * time.Millisecond },
		"it is busy":       func(bytes int) time.Duration { return time.Duration(bytes) * 3 * time.Microsecond },
		"its link is slow": func(int) time.Duration { return 7 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			strainStory(t, func(t *testing.T, s *strain) {
				least, most := usualBytes/2, usualBytes*5/4 // A queue takes a whole parcel.
				s.apply = func(ctx context.Context, bytes int, deliver func(context.Context) error) error {
					if time.Sleep(takes(bytes)); s.feed.HeldBytes() > 4*most {
						t.Errorf("%d bytes wait in memory", s.feed.HeldBytes())
					}
					return deliver(ctx)
				}
				sent := s.drain(t, 16<<20)
				if largest := slices.Max(sent); largest < least || largest > most || len(sent) > 4+16<<20/least {
					t.Errorf("the batches had %v bytes", sent)
				}
			})
		})
	}
}

func TestABatchThatIsTooMuchShrinksAndGrowsBack(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"it times out":       func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"its rows are large": func(context.Context) error { return side.ErrNoRoom },
		"it is rolled back":  func(context.Context) error { return side.ErrTooLarge },
	} {
		t.Run(name, func(t *testing.T) {
			strainStory(t, func(t *testing.T, s *strain) {
				room := 200_000
				s.apply = func(ctx context.Context, bytes int, deliver func(context.Context) error) error {
					if time.Sleep(time.Second); bytes > room {
						return fail(ctx)
					}
					return deliver(ctx)
				}
				sent := s.drain(t, 3<<20)
				if failed := len(slices.DeleteFunc(slices.Clone(sent), func(bytes int) bool { return bytes <= room })); failed == 0 || 4*failed > len(sent) {
					t.Errorf("with room for %d bytes, the batches had %v", room, sent)
				}
				room = 1 << 30
				if sent := s.drain(t, 16<<20); slices.Max(sent) < usualBytes*3/4 {
					t.Errorf("with room again, the batches had %v bytes", sent)
				}
			})
		})
	}
}

func TestAFeedThatFailsLeavesTheNextSmallerBatches(t *testing.T) {
	strainStory(t, func(t *testing.T, s *strain) {
		s.apply = func(ctx context.Context, bytes int, deliver func(context.Context) error) error {
			if time.Sleep(time.Second); bytes > 200_000 {
				<-ctx.Done()
				return ctx.Err()
			}
			return deliver(ctx)
		}
		s.restarts = true
		s.drain(t, 1<<20)
	})
}

func TestABatchThatIsGivenUpCommitsOnceOrNever(t *testing.T) {
	for name, late := range map[string]time.Duration{"before it is withdrawn": 0, "after that": time.Second / 2} {
		t.Run(name, func(t *testing.T) {
			strainStory(t, func(t *testing.T, s *strain) {
				outcome, struck := make(chan error, 1), false
				s.apply = func(ctx context.Context, bytes int, deliver func(context.Context) error) error {
					if time.Sleep(time.Second); struck || bytes < usualBytes/2 {
						return deliver(ctx)
					}
					struck = true
					if <-ctx.Done(); late == 0 {
						outcome <- deliver(t.Context())
					} else {
						time.AfterFunc(late, func() { outcome <- deliver(t.Context()) })
					}
					return ctx.Err()
				}
				s.drain(t, 3<<20)
				if err := <-outcome; errors.Is(err, side.ErrCursorMoved) != (late > 0) {
					t.Errorf("the late try ended with %v", err)
				}
			})
		})
	}
}
