package fence

import (
	"context"
	"fmt"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// usersTime is how long a pause waits for the list of users. Config servers that
// are silent make no user, and a rollback that was given up would have to wait for them.
const usersTime = 300 * time.Millisecond

// lookout finds whom the roles have missed, while their writes can still stay live.
type lookout struct {
	*changelog.Tail
	keeper *Keeper
}

// Lookout returns one that watches the log through tail.
func (s *Keeper) Lookout(tail *changelog.Tail) side.Lookout { return lookout{tail, s} }

// Report implements side.Lookout.
func (l lookout) Report(ctx context.Context, frozen side.Position) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		name, err := l.WrittenAfter(ctx, frozen.Commit)
		if err != nil {
			return fmt.Errorf("look for writes after the freeze: %w", err)
		} else if name != "" {
			return fmt.Errorf("collection %q was written after the freeze, by a user whom the fence does not stop or a driver that takes no ticket. "+
				"That write is kept. Stop its writer, or have it obey the fence, and try again", name)
		}
		return nil
	})
	group.Go(func() error {
		listing, cancel := context.WithTimeout(ctx, usersTime)
		defer cancel()
		if err := l.keeper.Keeping(listing, l.keeper.RefuseNewcomers); !mongo.IsTimeout(err) {
			return err
		}
		return nil
	})
	return group.Wait()
}

// RefuseNewcomers fails if a user has appeared whom the roles have not fenced.
func (s *Keeper) RefuseNewcomers(ctx context.Context, st *store.State) error {
	return s.Access(st).RefuseNewcomers(ctx)
}
