package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
)

// httpTimeout is how long one gateway gets to answer. It is longer than a
// gateway holds a watch of the route.
const httpTimeout = 10 * time.Second

// Table is the shape of a table in the built-in row store.
type Table struct {
	Name    string   `json:"name"`
	Key     []string `json:"key"`
	Columns []Column `json:"columns"`
}

// Column is a column. Type is int64, float64, bool, decimal, text, bytes, uuid,
// timestamp or json.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// CreateTable makes a table in the built-in row store. It does nothing if the
// same table exists, so it is safe to repeat after any error.
func (c *Client) CreateTable(ctx context.Context, table Table) error {
	body, err := json.Marshal(table)
	if err != nil {
		return newError(CodeInvalid, err)
	}
	return c.request(ctx, http.MethodPut, "/v1/tables/"+url.PathEscape(table.Name), body, new(Table))
}

// bases returns the gateways' URLs. Those that are not answering come last.
func (c *Client) bases() []string {
	var answering, others []string
	for _, g := range c.gateways {
		if s := g.stream.Load(); s != nil && !s.quiet() {
			answering = append(answering, g.url)
		} else {
			others = append(others, g.url)
		}
	}
	return append(answering, others...)
}

// request asks each gateway in turn, so it must be safe to repeat.
func (c *Client) request(ctx context.Context, method, path string, body []byte, reply any) error {
	var failure *Error
	for _, base := range c.bases() {
		if failure = c.requestOf(ctx, method, base+path, body, reply); failure == nil {
			return nil
		}
		if !failure.Retryable && failure.Applied == AppliedNo {
			break
		}
	}
	return failure
}

func (c *Client) requestOf(ctx context.Context, method, url string, body []byte, reply any) *Error {
	ctx, cancel := context.WithTimeout(ctx, httpTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return newError(CodeInvalid, err)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return lost(body != nil, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return refusal(response, body != nil)
	}
	if err := json.NewDecoder(response.Body).Decode(reply); err != nil {
		return lost(body != nil, err)
	}
	return nil
}

// refusal reads a reply that is not a success. A proxy gives its own when it has lost the gateway.
func refusal(response *http.Response, writes bool) *Error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	var body wire.ErrorBody
	if json.Unmarshal(text, &body) == nil && body.Error != nil {
		return fromWire(body.Error)
	}
	err := fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(text))
	if response.StatusCode >= http.StatusInternalServerError {
		return lost(writes, err)
	}
	return newError(CodeInvalid, err)
}
