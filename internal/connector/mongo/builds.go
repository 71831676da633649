package mongo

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
	// buildComment marks Tidemark's own builds.
	buildComment = "tidemark"
	buildPoll    = 500 * time.Millisecond
)

// building names the indexes that are being built. MongoDB changes no validator meanwhile.
func (d *database) building(ctx context.Context, collection string) (names []string, err error) {
	found, err := d.db.RunCommandCursor(ctx, doc("listIndexes", collection, "includeBuildUUIDs", true))
	listed, err := all[bson.Raw](ctx, found, err)
	for _, index := range listed {
		if name, building := index.Lookup("spec", "name").StringValueOK(); building && !index.Lookup("buildUUID").IsZero() {
			names = append(names, name)
		}
	}
	return names, ignoring(err, codeNamespaceNotFound)
}

// Building implements side.Indexer.
func (s *Side) Building(ctx context.Context, t *record.Table) (bool, error) {
	indexes, err := s.building(ctx, t.Collection)
	return len(indexes) > 0, err
}

// awaitBuilds waits until none of some indexes is being built. A second createIndexes would wait as well,
// but it would stay on the server when its caller has gone, and begin the build again if that failed.
func (s *Side) awaitBuilds(ctx context.Context, collection string, indexes []string) error {
	return retry.Pace{First: buildPoll, Longest: buildPoll}.Until(ctx, func() (bool, error) {
		building, err := s.building(ctx, collection)
		return err != nil || !slices.ContainsFunc(building, func(name string) bool { return slices.Contains(indexes, name) }), err
	})
}

// ownBuilds matches the commands with which Tidemark has begun builds on some collections.
func (d *database) ownBuilds(collections ...string) bson.D {
	return doc("command.createIndexes", doc("$in", collections), "command.comment", buildComment, "ns", d.namespaces(), "lsid", doc("$exists", true))
}

// callOffBuilds ends Tidemark's own builds, which whoever wants them begins again.
// It ends their commands, since a drop could come late and hit an index that is complete.
func (d *database) callOffBuilds(ctx context.Context, collections ...string) error {
	return call.DrainCommands(ctx, d.admin, false, d.ownBuilds(collections...), 0, func(ctx context.Context, builds []call.Operation) error {
		var sessions bson.A
		for _, build := range builds {
			sessions = append(sessions, doc("id", build.Session.ID))
		}
		return call.Kill(ctx, d.admin, doc("killSessions", sessions))
	})
}

// collMods matches those that are under way on a sharded cluster, which tries each again for as long as a build is in its way.
func collMods(namespaces any) bson.D { return doc("desc", "CollModCoordinator", "ns", namespaces) }

// meanwhile calls look after each pause, until it is stopped. A look that fails is left to the next.
func meanwhile(ctx context.Context, pause time.Duration, look func(context.Context)) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for retry.Sleep(ctx, pause) == nil {
			look(ctx)
		}
	}()
	return stop
}

// yieldToCollMods calls off some collections' builds whenever a collMod of one of them is under way, until it is stopped.
// The leader may have begun a build again after it was called off, and before the collMod reached the shards.
func (d *database) yieldToCollMods(ctx context.Context, collections ...string) (stop func()) {
	if !d.sharded() {
		return func() {}
	}
	namespaces := bson.A{}
	for _, name := range collections {
		namespaces = append(namespaces, d.namespace(name))
	}
	return meanwhile(ctx, buildPoll, func(ctx context.Context) {
		if waiting, _ := call.Operations(ctx, d.admin, false, collMods(doc("$in", namespaces))); len(waiting) > 0 {
			_ = d.callOffBuilds(ctx, collections...)
		}
	})
}

// refuseOthersBuild fails if a build that Tidemark cannot call off is under way. A replica set
// would refuse a collMod too, but only after it had held up the collection's writes.
func (d *database) refuseOthersBuild(ctx context.Context, collection string) error {
	if d.sharded() {
		return nil
	}
	indexes, err := d.building(ctx, collection)
	if err != nil || len(indexes) == 0 {
		return err
	}
	if own, err := call.Commands(ctx, d.admin, false, d.ownBuilds(collection)); err != nil || len(own) > 0 {
		return err
	}
	return fmt.Errorf("MongoDB changes no option of collection %q while it builds the indexes %q: wait for that, or end it with dropIndexes", collection, indexes)
}
