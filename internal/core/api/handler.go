package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/klauspost/compress/gzhttp"
)

// maxRequestBytes bounds a call's request.
const maxRequestBytes = 64 << 20

// Compressed compresses a handler's long replies. Every node fetches the plan at
// once, and a thousand tables take a megabyte. Padding keeps a reply's length
// from telling of the passwords in it.
var Compressed, _ = gzhttp.NewWrapper(gzhttp.MinSize(16<<10), gzhttp.RandomJitter(256, 0, false)) // Only a bad option fails.

// Handler answers a call in JSON. Its error is a *NotLeader or a *Refusal.
type Handler func(ctx context.Context, request []byte) (reply []byte, err error)

// Handle returns the handler that answers the call with method.
func (Call[Request, Reply]) Handle(method func(context.Context, Request) (Reply, error)) Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, &Refusal{Message: "malformed request: " + err.Error()}
		}
		reply, err := method(ctx, request)
		if err == nil {
			if body, err = json.Marshal(reply); err == nil {
				return body, nil
			}
		}
		if notLeader, ok := errors.AsType[*NotLeader](err); ok {
			return nil, notLeader
		}
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			return nil, refusal
		}
		return nil, &Refusal{Message: err.Error()}
	}
}

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength > maxRequestBytes {
		http.Error(w, fmt.Sprintf("a request may have up to %d MiB", maxRequestBytes>>20), http.StatusRequestEntityTooLarge)
		return
	}
	request, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	ctx := WithCommand(WithOperator(r.Context(), r.Header.Get(OperatorHeader)), r.Header.Get(CommandHeader))
	reply, err := h(WithRequestID(ctx, r.Header.Get(RequestHeader)), request)
	if err == nil {
		_, _ = w.Write(reply)
		return
	}
	status := http.StatusConflict
	if _, ok := errors.AsType[*NotLeader](err); ok {
		status = http.StatusMisdirectedRequest
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(err)
}
