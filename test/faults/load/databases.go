package load

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// Login is one user's way into a database of PostgreSQL and one of MongoDB.
type Login struct {
	Postgres string
	// Mongo lists every router, Routers has a URL for each, and Database names MongoDB's.
	Mongo    string
	Routers  []string
	Database string
}

// Databases says how to reach PostgreSQL and MongoDB.
type Databases struct {
	// App is the application, which will own the tables. Admin passes the fences.
	App, Admin Login
	// Others may use the tables too, and call as the application does when it ignores the route.
	Others []Login
	// Twin is a user of databases that are in no migration, on the same servers. It may have none on MongoDB.
	Twin Login
}

type drivers struct {
	postgres postgres
	mongo    *mongodb
}

func (l Login) open(ctx context.Context) (d drivers, err error) {
	if d.postgres, err = openPostgres(ctx, l.Postgres); err == nil && l.Mongo != "" {
		d.mongo, err = openMongo(l)
	}
	return d, err
}

func (d drivers) of(role side.Role) executor {
	if role == side.Source {
		return d.postgres.execute
	}
	return d.mongo.execute
}

// UseDatabases makes the tables in PostgreSQL, with the rows that history.Setup
// describes. The load then also makes payments, and calls and looks into both sides on plain drivers.
func (l *Load) UseDatabases(ctx context.Context, d Databases) error {
	var opened []drivers
	for _, login := range append([]Login{d.Admin, d.Twin, d.App}, d.Others...) {
		drivers, err := login.open(ctx)
		if err != nil {
			return err
		}
		opened = append(opened, drivers)
	}
	admin, twin, users := opened[0], opened[1], opened[2:]
	l.viewers = map[side.Role]viewer{side.Source: admin.postgres, side.Target: &mongoViewer{mongodb: admin.mongo}}
	l.executors = map[side.Role][]executor{}
	for role := range l.viewers {
		for _, user := range users {
			l.executors[role] = append(l.executors[role], user.of(role))
		}
	}
	l.admin = admin
	l.stored = slices.Insert(l.stored, len(tables), history.Seats, history.Payments)
	l.payers = &payers{Load: l, app: users[0], twin: twin}
	twinSetup := history.Setup{Accounts: l.Accounts}
	err := errors.Join(users[0].postgres.fill(ctx, l.Setup), twin.postgres.fill(ctx, twinSetup))
	if twin.mongo != nil {
		err = errors.Join(err, twin.mongo.fillAccounts(ctx, twinSetup))
	}
	return err
}

// Intrude has an administrator put a register on the standby, and the application then
// put it on the live side, so that replay hides the first write. It reports whether both were acknowledged.
func (l *Load) Intrude(ctx context.Context, live side.Role, key history.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	put := func(ctx context.Context, through executor, value int64) bool {
		return through(ctx, transaction(history.Op{Key: key, Kind: history.Put, Value: value})).outcome() == history.Done
	}
	return put(context.WithValue(ctx, bypassing{}, true), l.admin.of(live.Other()), maxWrites+1) && put(ctx, l.payers.app.of(live), maxWrites+2)
}

func (m *mongodb) fillAccounts(ctx context.Context, setup history.Setup) error {
	var documents []bson.M
	for _, step := range initialRows(setup, history.Accounts) {
		documents = append(documents, bson.M{"_id": step.Key[0], "n": step.Values["n"], "value": step.Values["value"], "pad": step.Values["pad"]})
	}
	_, err := m.routers[0].Collection(history.Accounts).InsertMany(ctx, documents)
	// A transaction that spans shards cannot make a collection.
	return errors.Join(err, m.routers[0].CreateCollection(ctx, history.Payments))
}
