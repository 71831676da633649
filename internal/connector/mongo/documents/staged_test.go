package documents

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

func TestAPlainInsertCountsOnlyIfAMajorityHasEveryRow(t *testing.T) {
	refusal := func(code int, field string) bson.D {
		return call.Doc("index", 1, "code", code, "keyPattern", call.Doc(field, 1))
	}
	taken, failed := refusal(codeDuplicateKey, "_id"), errors.New("the driver's error")
	for name, c := range map[string]struct {
		reply   bson.D
		failure error
		stored  bool
	}{
		"all new":                    {call.Doc("n", 3), nil, true},
		"one taken":                  {call.Doc("n", 2, "writeErrors", bson.A{taken}), failed, true},
		"one taken, and no majority": {call.Doc("n", 2, "writeErrors", bson.A{taken}, "writeConcernError", call.Doc("code", 189)), failed, false},
		"another unique value":       {call.Doc("n", 2, "writeErrors", bson.A{refusal(codeDuplicateKey, "code")}), failed, false},
		"an election after a taken":  {call.Doc("n", 1, "writeErrors", bson.A{taken, refusal(11602, "_id")}), failed, false},
		"a row that is not named":    {call.Doc("n", 1, "writeErrors", bson.A{taken}), failed, false},
		"no answer":                  {call.Doc(), failed, false},
	} {
		reply, err := bson.Marshal(c.reply)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := outcomeOf(reply, c.failure, 3); (err == nil) != c.stored {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}
