package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// route says which side is live for the accounts, whatever a later migration moves. It is
// only a hint: when it is out of date, the side that it names refuses, and the transfer is tried again.
type route struct {
	mu     sync.Mutex
	latest routeReply
}

type routeReply struct {
	Revision int64  `json:"revision"`
	Live     string `json:"live"`
}

// followRoute watches every gateway, so that losing one costs no time. It
// returns once one has answered.
func followRoute(ctx context.Context, gateways []string) (*route, error) {
	r := &route{}
	for _, gateway := range gateways {
		go r.watch(gateway)
	}
	for r.live() == "" && ctx.Err() == nil {
		time.Sleep(retryPause)
	}
	return r, ctx.Err()
}

func (r *route) live() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest.Live
}

func (r *route) watch(gateway string) {
	for seen := int64(-1); ; {
		reply, err := nextRoute(gateway, seen)
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		seen = reply.Revision
		r.mu.Lock()
		if reply.Revision >= r.latest.Revision {
			r.latest = reply
		}
		r.mu.Unlock()
	}
}

// A gateway holds each request for up to five seconds.
var watcher = &http.Client{Timeout: 10 * time.Second}

func nextRoute(gateway string, after int64) (reply routeReply, err error) {
	response, err := watcher.Get(fmt.Sprintf("%s/v1/route?table=accounts&after=%d", gateway, after))
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("%s: %s", gateway, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}
