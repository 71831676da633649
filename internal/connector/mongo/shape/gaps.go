package shape

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// gapPatience is how long a collection's writers are held up at most for one gap.
const gapPatience = time.Second

// leaveGaps has the writers of a collection let go of it now and then, until it is stopped. An index build needs the collection
// to itself to begin and to end, and waits only 10 ms for that at each try, so transactions that overlap would keep it out for good.
func (s *Shaper) leaveGaps(ctx context.Context, collection string) (stop func()) {
	return store.Meanwhile(ctx, store.ProbePause, func(ctx context.Context) {
		switch v, err := s.ViewOf(ctx, store.Scope{}); {
		case err != nil:
		case v.Step == side.Standby:
			_ = call.Probe(ctx, s.DB, []string{collection}, gapPatience)
		case v.Step == side.Live:
			_ = s.leaveLiveGap(ctx, collection)
		}
	})
}

// leaveLiveGap holds up the application only while a build is being kept out. Where some transaction
// would outlast a whole gap, it tries no more than a probe, in case that one is on another collection.
func (s *Shaper) leaveLiveGap(ctx context.Context, collection string) error {
	keptOut, err := call.Threads(ctx, s.Admin, store.Doc("desc", store.Doc("$regex", "^IndexBuildsCoordinator"), "ns", s.Namespace(collection), "waitingForLock", true))
	if err != nil || len(keptOut) == 0 {
		return err
	}
	sitting, stop := context.WithTimeout(ctx, gapPatience)
	defer stop()
	patience := gapPatience
	if s.AwaitOthersTransactions(sitting) != nil {
		patience = store.ProbeTime
	}
	return call.Probe(ctx, s.DB, []string{collection}, patience)
}
