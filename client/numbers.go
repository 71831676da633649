package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// Numbers draws from a sequence that numbers a table's rows, whichever side is live. No number is given twice. It takes up to 10,000 at a time.
func (c *Client) Numbers(ctx context.Context, table, sequence string, count int) ([]int64, error) {
	body, err := json.Marshal(map[string]any{"table": table, "sequence": sequence, "count": count})
	if err != nil {
		return nil, newError(CodeInvalid, err)
	}
	var reply struct{ Numbers []int64 }
	err = c.request(ctx, http.MethodPost, "/v1/numbers", body, &reply)
	return reply.Numbers, err
}
