package documents

import (
	"bytes"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
)

func TestEachTryOfACommandHasOnlyItsOwnOptionsAndNoCopy(t *testing.T) {
	insert := func() *bsoncore.DocumentBuilder { return bsoncore.NewDocumentBuilder().AppendString("insert", "t") }
	c, command := &Collection{Collection: &mongo.Collection{}}, slices.Grow([]byte(insert().Build()), optionBytes)
	for _, try := range []struct{ bypass, receipts bool }{{true, true}, {false, false}, {true, false}, {false, true}} {
		ctx, want := t.Context(), insert()
		if try.bypass {
			ctx, want = Bypassing(ctx, nil), want.AppendBoolean("bypassDocumentValidation", true)
		}
		if try.receipts {
			want = want.AppendBoolean("bypassEmptyTsReplacement", true)
		}
		sent := c.withBypass(ctx, command, try.receipts)
		if !bytes.Equal(sent, want.Build()) {
			t.Errorf("%+v sends %v", try, sent)
		}
		if &sent[0] != &command[0] {
			t.Errorf("%+v copies the command", try)
		}
	}
}
