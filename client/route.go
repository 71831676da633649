package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// routePatience is how long one gateway has to give a route before the next is asked too.
const routePatience = 250 * time.Millisecond

// Route says which side is live. It is a hint for an application that uses the
// databases' own drivers: their fences refuse it if it acts on an old one.
type Route struct {
	// Revision rises whenever the route changes.
	Revision int64 `json:"revision"`
	// Live is "source" or "target".
	Live      string `json:"live"`
	Switching bool   `json:"switching"`
	// Final says that a table has moved to the target for good.
	Final bool `json:"final"`
}

// Route returns the route of all tables. Where they move in waves it fails with CodeInvalid: use RouteOf.
func (c *Client) Route(ctx context.Context) (Route, error) { return c.RouteOf(ctx, "") }

// NextRoute waits for a route later than the one that Route gave.
func (c *Client) NextRoute(ctx context.Context, after Route) (Route, error) {
	return c.NextRouteOf(ctx, "", after)
}

// RouteOf returns the route of a table, whichever wave it is in.
func (c *Client) RouteOf(ctx context.Context, table string) (Route, error) {
	return c.askRoute(ctx, table, -1)
}

// NextRouteOf waits for a route of a table that is later than the one given.
func (c *Client) NextRouteOf(ctx context.Context, table string, after Route) (route Route, err error) {
	for route = after; err == nil && route.Revision <= after.Revision; {
		route, err = c.askRoute(ctx, table, after.Revision)
	}
	if err != nil {
		return after, err
	}
	return route, nil
}

// routeAnswer is one gateway's.
type routeAnswer struct {
	Route
	CutOff  bool `json:"cut_off"`
	failure *Error
}

// askRoute asks one gateway after another, without waiting for any that is silent or holds the watch.
// It takes the route of those that are cut off from the control nodes only if no other gives one.
func (c *Client) askRoute(ctx context.Context, table string, after int64) (Route, error) {
	query := url.Values{"after": {fmt.Sprint(after)}}
	if table != "" {
		query.Set("table", table)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked, answers := c.bases(), make(chan routeAnswer, len(c.gateways))
	var fallback *Route
	var failure error
	for awaited := 0; len(unasked)+awaited > 0; {
		if len(unasked) > 0 {
			go func(base string) {
				var a routeAnswer
				a.failure = c.requestOf(ctx, http.MethodGet, base+"/v1/route?"+query.Encode(), nil, &a)
				answers <- a
			}(unasked[0])
			unasked, awaited = unasked[1:], awaited+1
		}
		select {
		case a := <-answers:
			switch awaited--; {
			case a.failure != nil:
				failure = a.failure
			case !a.CutOff:
				return a.Route, nil
			case fallback == nil || a.Revision > fallback.Revision:
				fallback = &a.Route
			}
		case <-time.After(routePatience):
			if fallback != nil && len(unasked) == 0 {
				return *fallback, nil
			}
		}
	}
	if fallback != nil {
		return *fallback, nil
	}
	return Route{}, failure
}
