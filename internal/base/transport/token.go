package transport

import (
	"context"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

const (
	// TokenVariable is the environment variable that holds a cluster's token.
	TokenVariable = "TIDEMARK_TOKEN"
	// ClearVariable can be set to have a process send the token to a server that has not proved that it knows it. That lets it call
	// through an HTTP proxy, or call nodes of v0.4.0. It is off because whoever takes a dead node's port would learn
	// the token. See journal/a-node-with-no-token.md.
	ClearVariable = "TIDEMARK_TOKEN_IN_CLEAR"
)

// ErrToken is the answer to a caller that lacks the cluster's token.
var ErrToken = errors.New("the cluster's token is missing or wrong: run the export line that `tidemark up` printed, or set " +
	TokenVariable + " to the token in cluster.json; over HTTP, send it as `Authorization: Bearer TOKEN`")

// openPaths can be read without the token. They show no row and no key.
var openPaths = []string{"/v1/route", "/healthz", "/readyz", "/metrics"}

// pagePaths can also be read with the PagePassword.
var pagePaths = []string{"/", "/tables", "/nodes", "/style.css", "/icon.svg"}

// PagePassword stands for a token in a browser, which sends it in clear to whoever has the port. It does not reveal the token.
func PagePassword(token string) string {
	password, _ := hkdf.Key(sha256.New, []byte(token), nil, "tidemark page password", 16) // It fails only for other lengths.
	return hex.EncodeToString(password)
}

// WithToken returns a Network without credentials that sends a token with every
// call, and serves only callers that send it. An empty token guards nothing.
func WithToken(token string) *Network {
	inClear, _ := strconv.ParseBool(os.Getenv(ClearVariable)) // Anything else leaves it guarded.
	return &Network{token: token, clear: inClear}
}

// Token returns the Network's token, if it has one.
func (n *Network) Token() string { return n.token }

// LoadToken returns the token in a file.
func LoadToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	token := strings.TrimSpace(string(content))
	if err == nil && token == "" {
		err = errors.New(path + " holds no token")
	}
	return token, err
}

// madePrefix starts each token that RenewToken has made.
const madePrefix = "run-"

// RenewToken puts a new token in a file, unless that has one which someone else put there. It returns the file's token.
func RenewToken(path string) (string, error) {
	token, err := LoadToken(path)
	if !errors.Is(err, os.ErrNotExist) && !strings.HasPrefix(token, madePrefix) {
		return token, err
	}
	token = madePrefix + rand.Text()
	return token, writePrivate(path, []byte(token+"\n"), os.Rename)
}

func (n *Network) isToken(given string) bool {
	return subtle.ConstantTimeCompare([]byte(given), []byte(n.token)) == 1
}

func (n *Network) isBearer(authorization string) bool {
	scheme, given, _ := strings.Cut(authorization, " ")
	return strings.EqualFold(scheme, "Bearer") && n.isToken(given)
}

// lacksToken also takes the token as a password, which is how a browser can send
// it. A cookie would not do: a browser shows it to every port of the host.
func (n *Network) lacksToken(r *http.Request) bool {
	if n.token == "" || n.isBearer(r.Header.Get("Authorization")) {
		return false
	}
	_, password, _ := r.BasicAuth()
	if n.isToken(password) {
		return false
	}
	readable := slices.Contains(openPaths, r.URL.Path) ||
		slices.Contains(pagePaths, r.URL.Path) && subtle.ConstantTimeCompare([]byte(password), []byte(PagePassword(n.token))) == 1
	return r.Method != http.MethodGet && r.Method != http.MethodHead || !readable
}

// admitCall refuses a gRPC call before any of its body is read.
func (n *Network) admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	if n.token != "" && !slices.ContainsFunc(call.Header["authorization"], n.isBearer) {
		return nil, status.Error(codes.Unauthenticated, ErrToken.Error())
	}
	return ctx, nil
}
