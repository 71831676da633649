package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Outage is a stretch for which a database did not serve. Unless it has a cause, it is a slow
// payment of a twin application, which uses the same servers and a database that is in no migration.
type Outage struct {
	Span
	Side  side.Role `json:"side"`
	Cause string    `json:"cause,omitempty"`
}

// The causes of outages that the drill sees on MongoDB's servers.
const (
	// Prepared is part of MongoDB's own failover, which the twin meets only by chance. It is never a transaction of Tidemark's.
	// With no Tidemark, one stays prepared for as long as a shard's former primary stays frozen.
	Prepared = "an application's transaction stayed prepared on the live side"
	// GatewayPrepared excuses nothing: the gateway prepares where an application need not, and holds other callers' rows with it.
	GatewayPrepared = "a gateway's transaction stayed prepared on the live side"
	// Rights excuses nothing: an application that is in no switch would not have waited.
	Rights = "a router lacked the config servers in a switch"
)

// outageIn returns how much of a span the own failover of these sides excuses.
func (h *History) outageIn(span Span, sides ...side.Role) (longest time.Duration) {
	for _, o := range h.Outages {
		if o.overlaps(span) && slices.Contains(sides, o.Side) && h.excuses(o) {
			longest = max(longest, min(o.End, span.End)-max(o.Start, span.Start))
		}
	}
	return longest
}

func (h *History) excuses(o Outage) bool {
	return (!h.lacksRights(o) || slices.Contains(h.known, Rights)) && (o.Cause != GatewayPrepared || slices.Contains(h.known, GatewayPrepared))
}

// lacksRights reports whether an outage of MongoDB meets one for Rights. A change of roles makes
// a router forget every user, so the twin's wait at such a time may be the switch's doing too.
func (h *History) lacksRights(o Outage) bool {
	return o.Side == side.Target && slices.ContainsFunc(h.Outages, func(r Outage) bool { return r.Cause == Rights && r.overlaps(o.Span) })
}

// CheckBeyond returns what Check finds, but for the waits that Tidemark's own outages of these causes explain.
func (h *History) CheckBeyond(known ...string) map[string][]string {
	explained := *h
	explained.known = known
	return explained.Check()
}

// excess is how much longer a payment waited than the databases that it needed were out.
func (h *History) excess(p Payment) time.Duration {
	sides := []side.Role{p.Side}
	if slices.ContainsFunc(h.Switches, func(s Switch) bool { return s.overlaps(p.Span) }) {
		sides = append(sides, p.Side.Other())
	}
	return p.length() - h.outageIn(p.Span, sides...)
}

const noFault = "no fault"

func (h *History) faultsIn(span Span) string {
	var names []string
	for _, f := range h.Faults {
		if f.overlaps(span) {
			names = append(names, fmt.Sprintf("%s %s (%s)", f.Kind, f.Role, f.Phase))
		}
	}
	if len(names) == 0 {
		return noFault
	}
	return strings.Join(names, " and ")
}

func (h *History) checkWaits(complain complain) {
	var reported time.Duration
	for _, p := range h.Payments {
		if p.Side == "" {
			complain("the payment at %s was given up after %s, under %s: %s", p.Start, p.length(), h.faultsIn(p.Span), p.Failure)
		} else if p.length() > MaxPause && p.Start > reported && h.excess(p) > MaxPause && !h.wideFaultIn(p.Span) {
			complain("the payment at %s waited %s, which is %s longer than the databases were out, under %s: %s",
				p.Start, p.length(), h.excess(p), h.faultsIn(p.Span), p.Failure)
			reported = p.End // Those that waited beside it tell nothing new.
		}
	}
}

// summarizeWaits prints the longest wait under each kind of fault, and the longest beyond the databases' own.
func (h *History) summarizeWaits(w io.Writer) {
	waits, excesses := map[string]time.Duration{}, map[string]time.Duration{}
	for _, f := range h.Faults {
		for _, p := range h.Payments {
			if name := f.Kind + " " + f.Role; p.overlaps(f.Span) {
				waits[name], excesses[name] = max(waits[name], p.length()), max(excesses[name], h.excess(p))
			}
		}
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		parts = append(parts, fmt.Sprintf("%s %.1f (%.1f)", name, waits[name].Seconds(), excesses[name].Seconds()))
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "a payment's longest wait in seconds (beyond the databases' own): %s\n", strings.Join(parts, ", "))
	}
	longest := map[string]time.Duration{}
	for _, o := range h.Outages {
		cause := cmp.Or(o.Cause, "the twin waited")
		longest[cause] = max(longest[cause], o.length())
	}
	for _, cause := range slices.Sorted(maps.Keys(longest)) {
		fmt.Fprintf(w, "outage: %s for up to %.1f s\n", cause, longest[cause].Seconds())
	}
}
