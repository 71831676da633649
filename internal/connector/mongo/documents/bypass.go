package documents

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// ShutterTitle is the title of the validator that closes a collection. Its refusal blames no row.
const ShutterTitle = "tidemark: closed"

type bypassKey struct{}

// Bypassing returns a context whose writes bypass the validators, but for those of some collections.
func Bypassing(ctx context.Context, except []string) context.Context {
	return context.WithValue(ctx, bypassKey{}, except)
}

// Bypassed reports whether the context's writes bypass the collection's validator.
func (c *Collection) Bypassed(ctx context.Context) bool {
	except, bypassing := ctx.Value(bypassKey{}).([]string)
	return bypassing && !slices.Contains(except, c.Table.Collection)
}

// withBypass returns a command that writes to the collection, as the context would have it sent.
// If it may write receipts, it asks MongoDB to store mapping.BlankField as it is.
// It writes over the command's ends and spare capacity, so only withBypass may be given that command again.
func (c *Collection) withBypass(ctx context.Context, command bson.Raw, receipts bool) bson.Raw {
	fields := command[:len(command)-1]
	if c.Bypassed(ctx) {
		fields = bsoncore.AppendBooleanElement(fields, "bypassDocumentValidation", true)
	}
	if receipts {
		fields = bsoncore.AppendBooleanElement(fields, "bypassEmptyTsReplacement", true)
	}
	return CloseDocument(fields, 0)
}

// proofreads reports whether the context's writes to the collection need proofread.
func (c *Collection) proofreads(ctx context.Context) bool {
	return c.Bypassed(ctx) && len(c.Misspellings()) > 0
}

// proofread takes the place of a validator that was bypassed. It blames a written row that a unique index would misjudge.
func (c *Collection) proofread(ctx context.Context, keys []record.Key) error {
	var fault error
	misspelt := call.Doc("$or", c.Misspellings(), mapping.ReservedPrefix, call.Doc("$exists", false))
	err := c.findKeysWhere(ctx, keys, misspelt, IDOnly, func(key record.Key, _ bson.Raw) {
		fault = c.fault(slices.Clone(key), &WriteError{code: codeValidationFailed})
	})
	return errors.Join(err, fault)
}

func (b *Bulk) proofread(ctx context.Context) error {
	written := map[*Collection][]record.Key{}
	for _, w := range b.writes {
		if w.verb != "delete" && w.collection.proofreads(ctx) {
			written[w.collection] = append(written[w.collection], w.key)
		}
	}
	for c, keys := range written {
		if err := c.proofread(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}
