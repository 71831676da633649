package mongotx

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
)

// A router takes a snapshot at the latest time that it has heard of, so that may lack what another router has acknowledged.
// The driver passes on the latest time in any reply. So a reply from each shard's true primary brings the next snapshot to the present.

// A read of the present may take readTime, and holds up the next for readPatience.
const readTime, readPatience = 10 * time.Second, 250 * time.Millisecond

// confirmed has a commit show that each shard's answer came from its true primary. A linearizable read would too, but can wait 100 ms for the journal.
var confirmed = options.Transaction().SetReadConcern(readconcern.Local()).SetReadPreference(readpref.Primary()).
	SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)})

// presents has a *present for each weak.Pointer to a client.
var presents sync.Map

// present has one client's reads.
type present struct {
	mu sync.Mutex
	// latest has the last of each set of collections.
	latest map[string]*read
	// known says that sharded is.
	known, sharded bool
}

// read is shared by all who ask for it before it has begun.
type read struct {
	begun bool
	done  chan struct{}
	err   error
}

func wantsSnapshot(settings []options.Lister[options.TransactionOptions]) bool {
	var all options.TransactionOptions
	for _, setting := range settings {
		for _, set := range setting.List() {
			_ = set(&all) // StartTransaction reports it.
		}
	}
	return all.ReadConcern != nil && all.ReadConcern.Level == readconcern.Snapshot().Level
}

// catchUp has the client's next snapshot hold all that has been acknowledged in the collections.
func catchUp(ctx context.Context, collections []*mongo.Collection) error {
	client := collections[0].Database().Client()
	key := weak.Make(client)
	found, met := presents.LoadOrStore(key, &present{latest: map[string]*read{}})
	if !met {
		runtime.AddCleanup(client, presents.Delete, any(key))
	}
	p := found.(*present)
	if sharded, err := p.isSharded(ctx, client); !sharded {
		return err
	}
	r := p.join(collections)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-r.done:
		return r.err
	}
}

func (p *present) isSharded(ctx context.Context, client *mongo.Client) (bool, error) {
	p.mu.Lock()
	known, sharded := p.known, p.sharded
	p.mu.Unlock()
	if known {
		return sharded, nil
	}
	var hello struct{ Msg string }
	if err := client.Database("admin").RunCommand(ctx, bson.M{"hello": 1}).Decode(&hello); err != nil {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known, p.sharded = true, hello.Msg == "isdbgrid"
	return p.sharded, nil
}

// join returns a read that is yet to begin.
func (p *present) join(collections []*mongo.Collection) *read {
	names := make([]string, len(collections))
	for i, c := range collections {
		names[i] = c.Database().Name() + "." + c.Name()
	}
	slices.Sort(names)
	set := strings.Join(names, "\x00")
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.latest[set]
	if last != nil && !last.begun {
		return last
	}
	r := &read{done: make(chan struct{})}
	p.latest[set] = r
	go func() {
		defer close(r.done)
		if last != nil {
			select {
			case <-last.done:
			case <-time.After(readPatience):
			}
		}
		p.mu.Lock()
		r.begun = true
		p.mu.Unlock()
		r.err = within(context.Background(), readTime, func(ctx context.Context) error { return readPermitted(ctx, collections) })
	}()
	return r
}

// readPermitted leaves out a collection that the login may not read, such as one that it only inserts into.
func readPermitted(ctx context.Context, collections []*mongo.Collection) error {
	const unauthorized = 13
	err := readPresent(ctx, collections)
	if failure, ok := errors.AsType[mongo.CommandError](err); !ok || failure.Code != unauthorized {
		return err
	}
	err = nil
	for i := 0; len(collections) > 1 && i < len(collections) && err == nil; i++ {
		err = readPermitted(ctx, collections[i:i+1])
	}
	return err
}

func readPresent(ctx context.Context, collections []*mongo.Collection) error {
	session, err := collections[0].Database().Client().StartSession()
	if err != nil {
		return err
	}
	defer func() {
		_ = within(context.WithoutCancel(ctx), stepTime, session.AbortTransaction) // It has nothing to undo, so this may follow a commit.
		session.EndSession(ctx)
	}()
	ctx, err = mongo.NewSessionContext(ctx, session), session.StartTransaction(confirmed)
	for i := 0; i < len(collections) && err == nil; i++ {
		err = visit(ctx, collections[i])
	}
	if err != nil {
		return err
	}
	return transient(session.CommitTransaction(ctx))
}

// visit reaches every shard of a collection, and no document: a timestamp sorts after any key.
func visit(ctx context.Context, c *mongo.Collection) error {
	err := c.FindOne(ctx, bson.M{}, options.FindOne().SetHint(bson.M{"_id": 1}).SetMin(bson.M{"_id": bson.Timestamp{T: 1}})).Err()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return nil
	}
	return err
}

// transient keeps the caller from taking a failed commit of the read for one of its own.
func transient(err error) error {
	if err == nil {
		return nil
	}
	failure, _ := errors.AsType[mongo.CommandError](err)
	return mongo.CommandError{Code: failure.Code, Message: "read the present: " + err.Error(), Labels: []string{"TransientTransactionError"}}
}
