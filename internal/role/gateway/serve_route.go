package gateway

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file tells an application with the databases' own drivers which side to use.

const (
	// watchWait is how long a watch of the route is held before it gets the same route again.
	watchWait = 5 * time.Second
	// The source has partitionsTime to list its partitions, and is not asked again for as long.
	partitionsTime = time.Second
	// A gateway remembers so many names of tables that stay, of up to so many bytes.
	plainNames, longestName = 10_000, 256
)

// routeBody is what the application is told of the route.
type routeBody struct {
	Revision  int64     `json:"revision"`
	Live      side.Role `json:"live"`
	Switching bool      `json:"switching"`
	// CutOff says that no control node answers this gateway, so that another may know better.
	CutOff bool `json:"cut_off,omitempty"`
	// Final says that a table has moved to the target for good.
	Final bool `json:"final,omitempty"`
}

func (g *gateway) serveRoute(w http.ResponseWriter, r *http.Request) *wire.Error {
	after, query := int64(-1), r.URL.Query()
	if query.Has("after") {
		var err error
		if after, err = strconv.ParseInt(query.Get("after"), 10, 64); err != nil {
			return wire.Errorf(wire.CodeInvalid, "after takes the revision of a route")
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), watchWait)
	defer cancel()
	known := func(s routeState) bool { return s.adopted || s.plan != nil && !query.Has("table") }
	state := g.routes.await(ctx, func(s routeState) bool { return known(s) && s.Revision > after })
	body := routeBody{Revision: state.Revision, Live: state.Live, Switching: state.Switching, CutOff: g.routes.cutOff()}
	switch p := state.plan; {
	case !state.heard || !known(state) && query.Has("table"):
		return wire.Errorf(wire.CodeUnavailable, "the gateway has yet to hear from the control plane")
	case state.Stage == plan.Running && g.routes.unconfirmed():
		return wire.Errorf(wire.CodeUnavailable, "the gateway reaches no control node and neither side, so it cannot tell which is live")
	case query.Has("table"):
		live, err := g.settledSide(r.Context(), state, query.Get("table"))
		if err != nil {
			return err
		} else if live != "" {
			body.Live, body.Switching = live, false
		}
		body.Final = body.Live == side.Target && (live != "" || state.Stage == plan.Ended)
	case p != nil && (p.LeavesTables() && (state.Stage != plan.Ended || state.Live == side.Target) || state.Live == side.Source && len(p.MovedNames()) > 0):
		return wire.Errorf(wire.CodeInvalid, "the tables move in waves, or some stay on the source, so no one side serves them all; ask for /v1/route?table=NAME")
	case state.OnBothSides != "" && (state.Stage != plan.Ended || state.Live == side.Target):
		return wire.Errorf(wire.CodeInvalid, "table %q stays on the source, and the target has a collection of that name, so no one side serves them all; "+
			"ask for /v1/route?table=NAME, or drop or rename one of the two", state.OnBothSides)
	}
	reply(w, body)
	return nil
}

// settledSide returns the side of a table that does not follow the route, or else "".
// An earlier wave's is the target, a partition's is its table's, and that of any other is the source.
func (g *gateway) settledSide(ctx context.Context, state routeState, table string) (side.Role, *wire.Error) {
	p := state.plan
	if p == nil {
		return side.Source, nil
	}
	tables := record.Apart(p.Tables)
	planned, moved := record.Names(tables), p.OwnedBy(side.Target)
	if all := slices.Concat(planned, moved); !slices.Contains(all, table) && len(p.Tables) > 0 && p.Tables[0].Columns[0].Native != "" {
		if i := slices.IndexFunc(all, func(name string) bool { return plainName(name) == plainName(table) }); i >= 0 {
			table = all[i]
		} else if parent, err := g.partitions.tableOf(ctx, g.Open, p, table); err != nil && state.hasMovedPartitions() {
			return "", wire.Errorf(wire.CodeUnavailable, "only the source can tell whether that is a partition of a table that has moved, and it does not answer; name the partitioned table")
		} else {
			table = parent
		}
	}
	if i := slices.Index(planned, table); i >= 0 && g.mayHaveLeft(state, tables[i]) {
		return "", wire.Errorf(wire.CodeUnavailable, "the gateway reaches no control node, and the target does not say that the table is still its own")
	} else if i >= 0 {
		return "", nil
	} else if slices.Contains(moved, table) {
		return side.Target, nil
	}
	return side.Source, nil
}

// hasMovedPartitions reports whether a target serves any partitioned table.
func (s routeState) hasMovedPartitions() bool {
	partitioned := func(t *record.Table) bool { return len(t.Parts) > 0 }
	return slices.ContainsFunc(record.WithEmbedded(s.plan.MovedAnywhere()), partitioned) ||
		s.Live == side.Target && slices.ContainsFunc(record.WithEmbedded(s.plan.Tables), partitioned)
}

// plainName leaves out of a PostgreSQL table's name what it can be written with or without.
func plainName(name string) string {
	return strings.TrimPrefix(strings.ReplaceAll(name, `"`, ""), "public.")
}

// partitions has the source's, as it last listed them. No plan does, since they come and go without one.
type partitions struct {
	mu     sync.Mutex
	asked  time.Time
	listed []side.Partition
	// plain has names that were asked for, and were no partition's.
	plain map[string]bool
	// failure is that of the last question.
	failure error
}

// tableOf names the table of which the named one is a partition. It fails if the source cannot say that it is none.
func (c *partitions) tableOf(ctx context.Context, open side.Opener, p *plan.Plan, name string) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.asked) > partitionsTime {
		listed, err := listPartitions(ctx, open, p)
		if c.asked, c.failure = time.Now(), err; err == nil {
			c.listed = listed
		}
	}
	if i := slices.IndexFunc(c.listed, func(part side.Partition) bool { return plainName(part.Name) == plainName(name) }); i >= 0 {
		return c.listed[i].Table, nil
	}
	if c.plain[name] || slices.Contains(p.File.ExcludeTables, name) {
		return "", nil
	}
	if c.failure == nil && len(name) <= longestName {
		if len(c.plain)%plainNames == 0 {
			c.plain = map[string]bool{}
		}
		c.plain[name] = true
	}
	return "", c.failure
}

func listPartitions(ctx context.Context, open side.Opener, p *plan.Plan) ([]side.Partition, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), partitionsTime)
	defer cancel()
	source, err := open(ctx, side.Config{URL: p.File.Source.URL, ServeOnly: true})
	if err != nil {
		return nil, err
	}
	defer source.Close()
	if source.As.TableFencer == nil {
		return nil, nil
	}
	return source.As.TableFencer.Partitions(ctx)
}
