package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
)

// ErrOtherCollection says that a name no longer has the collection that a write was for.
var ErrOtherCollection = errors.New("the collection that took the table's loads has been renamed or dropped")

var durably = bsoncore.NewDocumentBuilder().AppendString("w", "majority").AppendBoolean("j", true).Build()

// Named returns the collection under another name.
func (c *Collection) Named(name string) *Collection {
	named := *c
	named.Collection = c.Database().Collection(name)
	return &named
}

// InsertPlainly sends the command outside any transaction, to the collection with this UUID alone, and waits for a majority.
// It counts the rows whose _id was taken. A row that MongoDB cannot hold gives a *Fault, though others may have been stored.
func (c *Collection) InsertPlainly(ctx context.Context, sessions *session.Pool, in Insertion, id bson.Binary) (taken int, err error) {
	if len(in.Entries) == 0 {
		return 0, nil
	}
	fields := (*in.command)[:len(*in.command)-1]
	fields = bsoncore.AppendDocumentElement(bsoncore.AppendBinaryElement(fields, "collectionUUID", id.Subtype, id.Data), "writeConcern", durably)
	err = call.Limited(ctx, func(ctx context.Context) error {
		return sessions.Plainly(ctx, func(ctx context.Context, number int64) error {
			command := CloseDocument(bsoncore.AppendInt64Element(fields, "txnNumber", number), 0)
			reply, err := c.Database().RunCommand(ctx, c.withBypass(ctx, command, false)).Raw()
			taken, err = outcomeOf(reply, err, len(in.Entries))
			return err
		})
	})
	if i, ok := blamed(err, len(in.Entries)); ok {
		return 0, c.fault(in.Entries[i].Key, asWriteError(err))
	}
	return taken, call.Lasting(call.WithoutValues(err))
}

// outcomeOf reads the reply to an insert of so many rows, beside the driver's error. It fails unless a majority has a document for each of them.
func outcomeOf(reply bson.Raw, failure error, rows int) (taken int, _ error) {
	reports, _ := reply.Lookup("writeErrors").ArrayOK()
	refusals, _ := reports.Values() // There are none if it is absent.
	for _, report := range refusals {
		switch refusal := asWriteError(firstFailure(report, "index")); {
		case refusal == nil:
		case refusal.code == call.CodeOtherCollection:
			return 0, ErrOtherCollection
		case refusal.code != codeDuplicateKey || !refusal.ofID:
			return 0, refusal
		default:
			taken++
		}
	}
	stored, _ := reply.Lookup("n").AsInt64OK()
	switch concern, unmet := reply.Lookup("writeConcernError").DocumentOK(); {
	case call.HasCode(failure, call.CodeOtherCollection):
		return 0, ErrOtherCollection
	case unmet: // The driver's error may be that of a duplicate, which would blame the row.
		return 0, fmt.Errorf("no majority has confirmed a load: MongoDB error %s", concern.Lookup("code"))
	case int(stored)+taken != rows || taken == 0 && failure != nil:
		return 0, cmp.Or(failure, fmt.Errorf("MongoDB accounts for %d of a load's %d rows", int(stored)+taken, rows))
	}
	return taken, nil
}
