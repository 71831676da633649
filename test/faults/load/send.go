package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// answer has a row for each step of a transaction, or else the code of its failure.
type answer struct {
	legs []*leg
	side side.Role
	code string
	// refused says that, by the manual, such a failure has applied nothing and never will.
	refused bool
}

func (a answer) outcome() string {
	switch {
	case a.code == "":
		return history.Done
	case a.refused:
		return history.Refused
	}
	return history.Unknown
}

// executor runs a transaction, once.
type executor func(context.Context, []client.Op) answer

// way is an executor, and which of history's ways it is.
type way struct {
	name    string
	execute executor
}

func (l *Load) route(random *rand.Rand) way {
	gateway, direct := l.Gateways[random.IntN(len(l.Gateways))], l.executors[[...]side.Role{side.Source, side.Target}[random.IntN(2)]]
	switch draw := random.IntN(10); {
	case draw >= 2 && draw < 4 && len(direct) > 0 && l.joined.Load():
		return way{history.ViaDirect, direct[random.IntN(len(direct))]}
	case draw < 2 || l.client == nil:
		return l.overHTTP(gateway)
	}
	return way{history.ViaClient, l.do}
}

func (l *Load) overHTTP(gateway string) way {
	return way{history.ViaHTTP, func(ctx context.Context, steps []client.Op) answer { return l.post(ctx, gateway, steps) }}
}

func (l *Load) do(ctx context.Context, steps []client.Op) answer {
	result, err := l.client.Do(ctx, steps...)
	if failure, failed := errors.AsType[*client.Error](err); failed {
		return answer{code: failure.Code, refused: failure.Applied == client.AppliedNo}
	}
	legs := make([]*leg, len(result.Rows))
	for i, row := range result.Rows {
		if row.Exists() {
			legs[i] = &leg{N: row.Int("n"), Value: row.Int("value"), Pad: row.Text("pad")}
		}
	}
	return answer{legs: legs, side: side.Role(result.Side)}
}

// encode cannot fail on the numbers and strings that it is given.
func encode(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

func (l *Load) post(ctx context.Context, gateway string, steps []client.Op) (a answer) {
	names := map[client.Kind]string{}
	for name, kind := range kinds {
		names[kind] = name
	}
	var ops []map[string]any
	for i, step := range steps {
		if ops = append(ops, map[string]any{"op": names[step.Kind], "table": step.Table, "key": step.Key}); step.Values != nil {
			ops[i]["values"] = step.Values
		}
	}
	var reply struct {
		Results []struct{ Row *leg }
		Side    side.Role
		Error   *struct{ Code, Applied string }
	}
	if err := l.exchange(ctx, http.MethodPost, gateway+"/v1/txn", encode(map[string]any{"ops": ops}), &reply); err != nil {
		return answer{code: "no answer"}
	}
	if reply.Error != nil {
		return answer{code: reply.Error.Code, refused: reply.Error.Applied == client.AppliedNo}
	}
	for _, result := range reply.Results {
		a.legs = append(a.legs, result.Row)
	}
	a.side = reply.Side
	return a
}

func (l *Load) exchange(ctx context.Context, method, url string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if l.Token != "" {
		request.Header.Set("Authorization", "Bearer "+l.Token)
	}
	response, err := l.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply)
}
