package changestream

import (
	"context"
	"fmt"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

const firstEventText = "tidemark has found the event that it looked for, at "

// failAtFirst ends a stream at its first event, with an error that quotes the event's time.
// A router passes no batch size on to one shard, which would otherwise read 16 MiB of events before it gave the first.
var failAtFirst = bson.A{call.Doc("$project", call.Doc("first", call.Doc("$toInt", call.Doc("$concat", bson.A{
	firstEventText, call.Doc("$toString", call.Doc("$tsSecond", "$clusterTime")), " ", call.Doc("$toString", call.Doc("$tsIncrement", "$clusterTime")), " ",
}))))}

// FirstCommit returns that of one shard's first event from start on, or 0 if it has none up to end. It ignores the query's pipeline.
func FirstCommit(ctx context.Context, q Query, shard string, start, end uint64) (uint64, error) {
	q.Pipeline = failAtFirst
	rd, err := open(ctx, q, shard, start, 1)
	if err == nil {
		defer rd.Close()
	}
	for r := (Reply{}); err == nil && r.Passed <= end; err = r.Err {
		r = rd.Next(ctx)
	}
	_, at, found := strings.Cut(fmt.Sprint(err), firstEventText)
	var seconds, increment uint32
	if read, _ := fmt.Sscan(at, &seconds, &increment); !found || read < 2 {
		return 0, err
	}
	return CommitOf(seconds, increment), nil
}
