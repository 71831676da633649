package api

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
)

const (
	// A long call probes its node every probeTimeout, and leaves it after two of those with no answer.
	probeTimeout = 500 * time.Millisecond
	// searchTimeout is how long a call looks for a leader. It looks anew for each of the first few that it loses.
	searchTimeout  = 5 * time.Second
	maxLeadersLost = 3
)

// search is soon enough for a node that names the leader, and slows down for an election.
var search = retry.Pace{First: 5 * time.Millisecond, Longest: 50 * time.Millisecond}

// HealthPath answers at once on a node that is awake.
const HealthPath = "/healthz"

var errAsleep = errors.New("it stopped answering")

// Client is a Caller that finds the leader among the control nodes. It sends a
// call again if a node fails under it, so every call is safe to repeat.
type Client struct {
	network   *transport.Network
	addresses []string

	mu     sync.Mutex
	leader string
	next   int
}

// NewClient returns a client of the control nodes at these addresses, of which
// there must be at least one.
func NewClient(network *transport.Network, addresses []string) *Client {
	return &Client{network: network, addresses: addresses}
}

// Call implements Caller.
func (c *Client) Call(ctx context.Context, name string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	id := rand.Text()
	var giveUp time.Time
	leadersLost := 0
	return search.Until(ctx, func() (bool, error) {
		address := c.pick()
		held, err := c.watched(ctx, address, func(ctx context.Context) error { return c.post(ctx, address, name, id, body, reply) })
		if _, refused := errors.AsType[*Refusal](err); err == nil || refused {
			return true, err
		}
		if held && leadersLost < maxLeadersLost {
			giveUp, leadersLost = time.Time{}, leadersLost+1
		}
		if c.passOver(address, err); giveUp.IsZero() {
			giveUp = time.Now().Add(searchTimeout)
		}
		return time.Now().After(giveUp), fmt.Errorf("no control node of %s answered; %s: %w", strings.Join(c.addresses, ","), address, err)
	})
}

func (c *Client) pick() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == "" {
		c.leader = c.addresses[c.next%len(c.addresses)]
		c.next++
	}
	return c.leader
}

// passOver moves on from a node that failed, to the leader if it named one.
func (c *Client) passOver(address string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == address {
		c.leader = ""
		if hint, ok := errors.AsType[*NotLeader](err); ok && hint.Leader != address {
			c.leader = hint.Leader
		}
	}
}

func (c *Client) post(ctx context.Context, address, name, id string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.network.URL(address)+PathPrefix+name, bytes.NewReader(body))
	if err != nil {
		return &Refusal{Message: err.Error()}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(RequestHeader, id)
	request.Header.Set(OperatorHeader, Operator(ctx))
	if run, line := Command(ctx); line != "" {
		request.Header.Set(CommandHeader, run+" "+line)
	}
	response, err := (&http.Client{Transport: gzhttp.Transport(c.network.HTTPClient().Transport)}).Do(request)
	if errors.Is(err, transport.ErrToken) {
		return &Refusal{Message: transport.ErrToken.Error()}
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	return decode(response, reply)
}

// watched makes a call, and cuts it off if its node stops answering. Held says that the node was seen awake while it had the call.
func (c *Client) watched(ctx context.Context, address string, call func(context.Context) error) (held bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var answers atomic.Int64
	defer time.AfterFunc(probeTimeout, func() { cancel(c.probe(ctx, address, &answers)) }).Stop()
	err = call(ctx)
	return answers.Load() > 0, err
}

// probe counts a node's answers, and returns when they stop.
func (c *Client) probe(ctx context.Context, address string, answers *atomic.Int64) error {
	for misses, seen := 0, int64(0); misses < 2; {
		go func() {
			if c.awake(ctx, address) {
				answers.Add(1)
			}
		}()
		if err := retry.Sleep(ctx, probeTimeout); err != nil {
			return err
		}
		if misses++; answers.Load() > seen {
			misses, seen = 0, answers.Load()
		}
	}
	return errAsleep
}

// awake outlasts its caller. To cut it off would close a connection that a distant node takes several round trips to make.
func (c *Client) awake(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), searchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, c.network.URL(address)+HealthPath, nil)
	if err != nil {
		return false
	}
	response, err := c.network.HTTPClient().Do(request)
	return err == nil && response.Body.Close() == nil
}

func decode(response *http.Response, reply any) error {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	var failure error
	switch response.StatusCode {
	case http.StatusOK:
		return json.Unmarshal(body, reply)
	case http.StatusMisdirectedRequest:
		failure = &NotLeader{}
	case http.StatusConflict:
		failure = &Refusal{}
	case http.StatusUnauthorized:
		return &Refusal{Message: transport.ErrToken.Error()}
	case http.StatusNotFound:
		return &Refusal{Message: response.Request.URL.Host + " answers, but not as a control node of this version; is it a gateway?"}
	default:
		return &Refusal{Message: response.Status + ": " + strings.TrimSpace(string(body))}
	}
	if err := json.Unmarshal(body, failure); err != nil {
		return err
	}
	return failure
}
