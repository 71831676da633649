package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// sender makes an op's call, and fills in how it went.
type sender func(context.Context, *history.Op)

func (l *Load) route(random *rand.Rand) sender {
	gateway, role := l.Gateways[random.IntN(len(l.Gateways))], [...]side.Role{side.Source, side.Target}[random.IntN(2)]
	switch draw := random.IntN(10); {
	case draw < 2:
		return func(ctx context.Context, op *history.Op) { l.post(ctx, gateway, op) }
	case draw < 4 && l.migrating.Load() != nil:
		return func(ctx context.Context, op *history.Op) { l.execute(ctx, role, op) }
	}
	return l.do
}

func fail(op *history.Op, refused bool, code string) {
	if op.Outcome, op.Code = history.Unknown, code; refused {
		op.Outcome = history.Refused
	}
}

func (l *Load) do(ctx context.Context, op *history.Op) {
	op.Via = history.ViaClient
	result, err := l.client.Do(ctx, transaction(*op)...)
	if failure, failed := errors.AsType[*client.Error](err); failed {
		fail(op, failure.Applied == client.AppliedNo, failure.Code)
		return
	}
	legs := make([]*leg, len(result.Rows))
	for i, row := range result.Rows {
		if row.Exists() {
			legs[i] = &leg{N: row.Int("n"), Value: row.Int("value"), Pad: row.Text("pad")}
		}
	}
	op.Outcome, op.Side, op.Row = history.Done, side.Role(result.Side), rowOf(op.Key, legs...)
}

// encode cannot fail on the numbers and strings that it is given.
func encode(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

func (l *Load) post(ctx context.Context, gateway string, op *history.Op) {
	op.Via = history.ViaHTTP
	var ops []map[string]any
	for i, step := range transaction(*op) {
		if ops = append(ops, map[string]any{"op": op.Kind, "table": step.Table, "key": step.Key}); step.Values != nil {
			ops[i]["values"] = step.Values
		}
	}
	var reply struct {
		Results []struct{ Row *leg }
		Side    side.Role
		Error   *struct{ Code, Applied string }
	}
	switch err := l.exchange(ctx, gateway+"/v1/txn", encode(map[string]any{"ops": ops}), &reply); {
	case err != nil:
		fail(op, false, "no answer")
	case reply.Error != nil:
		fail(op, reply.Error.Applied == client.AppliedNo, reply.Error.Code)
	default:
		var legs []*leg
		for _, result := range reply.Results {
			legs = append(legs, result.Row)
		}
		op.Outcome, op.Side, op.Row = history.Done, reply.Side, rowOf(op.Key, legs...)
	}
}

func (l *Load) exchange(ctx context.Context, url string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := l.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply)
}

func (l *Load) execute(ctx context.Context, role side.Role, op *history.Op) {
	op.Via = history.ViaDirect
	t := l.tables[op.Table]
	var txn side.Txn
	for i, step := range transaction(*op) {
		packed := record.Op{Kind: record.OpKind(step.Kind), Table: t, Key: keyOf(t, op.ID, int64(i))}
		if step.Values != nil {
			absent := record.Null
			if op.Kind == history.Add || op.Kind == history.Update {
				absent = record.Unchanged
			}
			var err error
			if packed.Row, err = t.ParseRowJSON(packed.Key, encode(step.Values), absent); err != nil {
				fail(op, true, err.Error())
				return
			}
		}
		txn = append(txn, packed)
	}
	outcome := l.Side(role).Execute(ctx, 0, []side.Txn{txn})[0]
	if err := outcome.Err; err != nil {
		fail(op, side.Refused(err), cmp.Or(codeOf(err), err.Error()))
		return
	}
	var legs []*leg
	for _, row := range outcome.Rows {
		legs = append(legs, legOf(row))
	}
	op.Outcome, op.Side, op.Row = history.Done, role, rowOf(op.Key, legs...)
}

func codeOf(err error) string {
	if errors.Is(err, record.ErrExists) {
		return client.CodeExists
	} else if errors.Is(err, record.ErrNotFound) {
		return client.CodeNotFound
	}
	return ""
}
