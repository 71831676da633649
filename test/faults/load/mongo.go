package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/mongotx"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// The codes of a call that the fence refused, and of one to which no server replied.
const (
	Unauthorized = "13"
	NoAnswer     = "no answer"
)

// shunTime is how long a router that did not answer gets none of the calls that choose their own.
const shunTime = 3 * time.Second

// mongodb is one user's way to MongoDB, on the plain driver.
type mongodb struct {
	// cluster is the example's client, which makes every transaction that writes.
	cluster *mongo.Database
	// routers has a client for each, for calls that must keep to one or must not be sent twice.
	routers []*mongo.Database
	shunned []atomic.Int64
}

func openMongo(l Login) (*mongodb, error) {
	c, err := mongo.Connect(mongotx.Settings(l.Mongo))
	if err != nil {
		return nil, err
	}
	m := &mongodb{cluster: c.Database(l.Database), shunned: make([]atomic.Int64, len(l.Routers))}
	for _, url := range l.Routers {
		settings := options.Client().ApplyURI(url).SetWriteConcern(writeconcern.Majority()).SetRetryWrites(false)
		c, err := mongo.Connect(settings.SetServerSelectionTimeout(shunTime / 10))
		if err != nil {
			return nil, err
		}
		m.routers = append(m.routers, c.Database(l.Database))
	}
	return m, nil
}

func (m *mongodb) pick() int {
	order := rand.Perm(len(m.routers))
	return order[max(0, slices.IndexFunc(order, func(i int) bool { return time.Now().UnixNano() > m.shunned[i].Load() }))]
}

// through makes a call through one router, and shuns that if it gives no answer.
func (m *mongodb) through(call func(db *mongo.Database) error) error {
	i := m.pick()
	err := call(m.routers[i])
	if err != nil && mongoCode(err) == NoAnswer {
		m.shunned[i].Store(time.Now().Add(shunTime).UnixNano())
	}
	return err
}

func mongoCode(err error) string {
	if failure, ok := errors.AsType[mongo.ServerError](err); ok && !mongo.IsNetworkError(err) && !mongo.IsTimeout(err) && len(failure.ErrorCodes()) > 0 {
		return fmt.Sprint(failure.ErrorCodes()[0])
	}
	return NoAnswer
}

// execute takes a failure for a refusal as docs/mongodb.md does.
func (m *mongodb) execute(ctx context.Context, steps []client.Op) (a answer) {
	if len(steps) == 1 && (steps[0].Kind == client.KindPut || steps[0].Kind == client.KindDelete) {
		return m.command(ctx, steps)
	}
	var committing bool
	run := func(db *mongo.Database, settings *options.TransactionOptionsBuilder) error {
		// Even a transaction that wrote nothing commits, which shows that a majority has what it saw.
		return mongotx.Run(ctx, db.Collection(history.Accounts), func(ctx context.Context) (err error) {
			if a, err = runSteps(ctx, db, steps); err == nil {
				beforeCommit(ctx)
				committing = true
			}
			return err
		}, settings)
	}
	var err error
	if steps[0].Kind != client.KindGet {
		err = run(m.cluster, options.Transaction())
	} else {
		err = m.through(func(db *mongo.Database) error {
			if err := catchUp(ctx, db, steps); err != nil {
				return err
			}
			return run(db, options.Transaction().SetReadConcern(readconcern.Snapshot()))
		})
	}
	if err != nil {
		failure, answered := errors.AsType[mongo.ServerError](err)
		return answer{code: mongoCode(err), refused: !committing || answered && failure.HasErrorLabel("TransientTransactionError")}
	}
	return a
}

// command makes one write outside any transaction, which the driver does not send again.
func (m *mongodb) command(ctx context.Context, steps []client.Op) (a answer) {
	if err := m.through(func(db *mongo.Database) (err error) { a, err = runSteps(ctx, db, steps); return err }); err != nil {
		return answer{code: mongoCode(err), refused: mongoCode(err) == Unauthorized}
	}
	return a
}

// catchUp goes before a read. A router's snapshot may lack what another router
// has acknowledged, until it has itself seen the latest write of each key.
func catchUp(ctx context.Context, db *mongo.Database, steps []client.Op) error {
	for _, step := range steps {
		if step.Kind == client.KindGet && step.Table != history.Accounts {
			latest := db.Collection(step.Table, options.Collection().SetReadConcern(readconcern.Linearizable()))
			if _, err := legFrom(latest.FindOne(ctx, byID(step.Key))); err != nil {
				return err
			}
		}
	}
	return nil
}

// RouterAnswers returns, for each router, the code with which it answers the application's read, or "" if it serves it.
// It needs UseDatabases.
func (l *Load) RouterAnswers(ctx context.Context) []string {
	routers := l.payers.app.mongo.routers
	codes := make([]string, len(routers))
	var asking sync.WaitGroup
	for i, db := range routers {
		asking.Go(func() {
			if _, err := legFrom(db.Collection(history.Accounts).FindOne(ctx, bson.M{"_id": int64(-1)})); err != nil {
				codes[i] = mongoCode(err)
			}
		})
	}
	asking.Wait()
	return codes
}

func runSteps(ctx context.Context, db *mongo.Database, steps []client.Op) (a answer, err error) {
	for _, step := range steps {
		row, err := runStep(ctx, db.Collection(step.Table), step)
		if err != nil {
			return a, err
		}
		if code := missed(step, row); code != "" {
			return answer{code: code, refused: true}, nil
		}
		a.legs = append(a.legs, row)
	}
	a.side = side.Target
	return a, nil
}

func runStep(ctx context.Context, c *mongo.Collection, step client.Op) (*leg, error) {
	filter, after := byID(step.Key), options.FindOneAndUpdate().SetReturnDocument(options.After)
	switch step.Kind {
	case client.KindAdd:
		return legFrom(c.FindOneAndUpdate(ctx, filter, bson.M{"$inc": step.Values}, after))
	case client.KindUpdate:
		return legFrom(c.FindOneAndUpdate(ctx, filter, bson.M{"$set": step.Values}, after))
	case client.KindPut:
		settings := options.FindOneAndReplace().SetUpsert(true).SetReturnDocument(options.After)
		if ctx.Value(bypassing{}) != nil {
			settings.SetBypassDocumentValidation(true)
		}
		return legFrom(c.FindOneAndReplace(ctx, filter, step.Values, settings))
	case client.KindDelete:
		_, err := c.DeleteOne(ctx, filter)
		return nil, err
	case client.KindInsert:
		result, err := c.UpdateOne(ctx, filter, bson.M{"$setOnInsert": step.Values}, options.UpdateOne().SetUpsert(true))
		if err != nil || result.UpsertedCount == 0 {
			return nil, err
		}
	}
	return legFrom(c.FindOne(ctx, filter))
}

func idOf(key []any) any {
	if len(key) == 1 {
		return key[0]
	}
	return bson.D{{Key: "id", Value: key[0]}, {Key: "leg", Value: key[1]}}
}

func byID(key []any) bson.M { return bson.M{"_id": idOf(key)} }

func legFrom(result *mongo.SingleResult) (*leg, error) {
	document, err := result.Raw()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return legIn(document), nil
}

// legIn gives a row that counts as torn for a document with other fields or types than the mapping's.
func legIn(document bson.Raw) *leg {
	n, hasN := document.Lookup("n").Int64OK()
	value, hasValue := document.Lookup("value").Int64OK()
	pad, _ := document.Lookup("pad").StringValueOK()
	if fields, _ := document.Elements(); len(fields) != 4 || !hasN || !hasValue {
		pad = ""
	}
	return &leg{N: n, Value: value, Pad: pad}
}

// mongoViewer reads what a majority has, and never goes back in time.
type mongoViewer struct {
	*mongodb
	seen     atomic.Pointer[mongo.Session]
	aborting atomic.Bool
}

func (v *mongoViewer) lookup(ctx context.Context, table string, ids []int64) ([]*leg, error) {
	legs, keys := make([]*leg, len(ids)), bson.A{}
	for _, id := range ids {
		keys = append(keys, idOf([]any{id, int64(0)}))
	}
	// The copy's markers are no rows.
	filter := bson.M{"_id": bson.M{"$in": keys}, "_tidemark": bson.M{"$exists": false}}
	return legs, v.find(ctx, table, filter, func(id, _ int64, row *leg) { legs[slices.Index(ids, id)] = row })
}

func (v *mongoViewer) scan(ctx context.Context, table string, found func(id, number int64, row *leg)) error {
	return v.find(ctx, table, bson.M{}, found)
}

func (v *mongoViewer) find(ctx context.Context, table string, filter bson.M, found func(id, number int64, row *leg)) error {
	return v.withCopy(ctx, table, func(db *mongo.Database, collection string) error {
		session, err := db.Client().StartSession()
		if err != nil {
			return err
		}
		defer session.EndSession(ctx)
		if last := v.seen.Load(); last != nil {
			if err := errors.Join(session.AdvanceClusterTime(last.ClusterTime()), session.AdvanceOperationTime(last.OperationTime())); err != nil {
				return err
			}
		}
		ctx := mongo.NewSessionContext(ctx, session)
		cursor, err := db.Collection(collection, options.Collection().SetReadConcern(readconcern.Majority())).Find(ctx, filter)
		if err != nil {
			return err
		}
		defer cursor.Close(ctx)
		for cursor.Next(ctx) {
			id, single := cursor.Current.Lookup("_id").Int64OK()
			var number int64
			if !single {
				id, number = cursor.Current.Lookup("_id", "id").Int64(), cursor.Current.Lookup("_id", "leg").Int64()
			}
			found(id, number, legIn(cursor.Current))
		}
		v.seen.Store(session)
		return cursor.Err()
	})
}

// bypassing marks the context of an administrator's put, which passes any validator.
type bypassing struct{}
