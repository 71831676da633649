package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
)

// This file deals with index builds that are under way. One may take hours, and outlasts the call that began it.

const (
	// BuildComment marks Tidemark's own builds.
	BuildComment = "tidemark"
	// BuildPoll is the time between two looks at a build.
	BuildPoll = 500 * time.Millisecond
)

// BuildsUnderWay names the indexes that are being built. MongoDB changes no validator meanwhile.
func (s *Store) BuildsUnderWay(ctx context.Context, collection string) (names []string, err error) {
	found, err := s.DB.RunCommandCursor(ctx, Doc("listIndexes", collection, "includeBuildUUIDs", true))
	listed, err := All[bson.Raw](ctx, found, err)
	for _, index := range listed {
		if name, building := index.Lookup("spec", "name").StringValueOK(); building && !index.Lookup("buildUUID").IsZero() {
			names = append(names, name)
		}
	}
	return names, Ignoring(err, CodeNamespaceNotFound)
}

// Building implements side.Indexer.
func (s *Store) Building(ctx context.Context, t *record.Table) (bool, error) {
	indexes, err := s.BuildsUnderWay(ctx, t.Collection)
	return len(indexes) > 0, err
}

// AwaitBuilds waits until none of some indexes is being built. A second createIndexes would wait as well,
// but it would stay on the server when its caller has gone, and begin the build again if that failed.
func (s *Store) AwaitBuilds(ctx context.Context, collection string, indexes []string) error {
	return retry.Pace{First: BuildPoll, Longest: BuildPoll}.Until(ctx, func() (bool, error) {
		building, err := s.BuildsUnderWay(ctx, collection)
		return err != nil || !slices.ContainsFunc(building, func(name string) bool { return slices.Contains(indexes, name) }), err
	})
}

// ownBuilds matches the commands with which Tidemark has begun builds on some collections.
func (s *Store) ownBuilds(collections ...string) bson.D {
	return Doc("command.createIndexes", Doc("$in", collections), "command.comment", BuildComment, "ns", s.Namespaces(), "lsid", Doc("$exists", true))
}

// CallOffBuilds ends Tidemark's own builds, which whoever wants them begins again.
// It ends their commands, since a drop could come late and hit an index that is complete.
func (s *Store) CallOffBuilds(ctx context.Context, collections ...string) error {
	return call.DrainCommands(ctx, s.Admin, false, s.ownBuilds(collections...), 0, func(ctx context.Context, builds []call.Operation) error {
		var sessions bson.A
		for _, build := range builds {
			sessions = append(sessions, Doc("id", build.Session.ID))
		}
		return call.Kill(ctx, s.Admin, Doc("killSessions", sessions))
	})
}

// CollMods matches those that are under way on a sharded cluster, which tries each again for as long as a build is in its way.
func CollMods(namespaces any) bson.D { return Doc("desc", "CollModCoordinator", "ns", namespaces) }

// Meanwhile calls look after each pause, until it is stopped. A look that fails is left to the next.
func Meanwhile(ctx context.Context, pause time.Duration, look func(context.Context)) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for retry.Sleep(ctx, pause) == nil {
			look(ctx)
		}
	}()
	return stop
}

// YieldToCollMods calls off some collections' builds whenever a collMod of one of them is under way, until it is stopped.
// The leader may have begun a build again after it was called off, and before the collMod reached the shards.
func (s *Store) YieldToCollMods(ctx context.Context, collections ...string) (stop func()) {
	if !s.Sharded() {
		return func() {}
	}
	namespaces := bson.A{}
	for _, name := range collections {
		namespaces = append(namespaces, s.Namespace(name))
	}
	return Meanwhile(ctx, BuildPoll, func(ctx context.Context) {
		if waiting, _ := call.Operations(ctx, s.Admin, false, CollMods(Doc("$in", namespaces))); len(waiting) > 0 {
			_ = s.CallOffBuilds(ctx, collections...)
		}
	})
}

// refuseOthersBuild fails if a build that Tidemark cannot call off is under way. A replica set
// would refuse a collMod too, but only after it had held up the collection's writes.
func (s *Store) refuseOthersBuild(ctx context.Context, collection string) error {
	if s.Sharded() {
		return nil
	}
	indexes, err := s.BuildsUnderWay(ctx, collection)
	if err != nil || len(indexes) == 0 {
		return err
	}
	if own, err := call.Commands(ctx, s.Admin, false, s.ownBuilds(collection)); err != nil || len(own) > 0 {
		return err
	}
	return fmt.Errorf("MongoDB changes no option of collection %q while it builds the indexes %q: wait for that, or end it with dropIndexes", collection, indexes)
}
