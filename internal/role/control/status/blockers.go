package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

const (
	// MaxLag and maxProofAge are the most that a switch accepts.
	MaxLag      = time.Second
	maxProofAge = 10 * time.Second
)

// Blockers lists why a switch would be refused: what lasts, and what usually
// passes within moments.
func (r *Reporter) Blockers(state *plan.State) (lasting, passing []string) {
	lasting = r.term.Stops(state)
	if passing, _ = r.stalls(state); state.Stage != plan.Running {
		return lasting, passing
	}
	when := func(list *[]string, blocked bool, format string, args ...any) {
		if blocked {
			*list = append(*list, fmt.Sprintf(format, args...))
		}
	}
	feeds := r.term.Board.Replication()
	_, slots := r.term.Board.Workers()
	copying := state.Copying()
	drift := r.drift.Count()
	tried, wayBack := r.rehearser.Latest(state.Migration)

	when(&lasting, copying, "the copy is not finished")
	when(&lasting, !copying && len(state.Jobs) > 0, "the sweep is not finished")
	when(&lasting, drift > 0, "drift: %s; list with `tidemark verify`, and %s", human.Plural(drift, "mismatched key"), mending(r.drift.Sample(state), drift))
	for _, finding := range state.LiveDamage() {
		when(&lasting, drift > 0, "%v, and is live: the %s may hold the only good copy", finding, state.Live.Other())
		when(&lasting, finding.Refusing, "%v, and refuses their keys; write them again, then run `tidemark repair --accept-damage`", finding)
	}
	if state.Live == side.Source {
		passing = append(passing, migration.Unindexed(state)...)
		// A rollback in an emergency does not wait for an audit.
		writes, known := r.foreign.Awaiting(state.Migration)
		when(&lasting, writes > 0, "%s", foreign.Advice(writes, state.Live))
		when(&passing, !known, "the record of foreign writes has not been read yet")
	}
	lasting = append(lasting, r.term.Notices.Blockers()...)

	when(&passing, slots == 0, "no worker is running; start one with `tidemark node worker`")
	when(&passing, state.Switch != nil, "a switch is under way")
	when(&passing, feeds.Unheard > 0, "waiting for %s to catch up", human.Plural(feeds.Unheard, "log reader"))
	when(&passing, feeds.Lag > MaxLag, "lag is %.1f s, and must be under %v", feeds.Lag.Seconds(), MaxLag)
	when(&passing, feeds.ProofAge > maxProofAge, "the proof is %.0f s old, and must be under %v", feeds.ProofAge.Seconds(), maxProofAge)
	when(&passing, r.drift.Late(), "some keys are still being checked")
	when(&passing, !tried && !copying, "the way back has not been tried yet")
	when(&passing, wayBack != nil, "the way back cannot be used: %v", wayBack)
	return lasting, append(passing, r.rehearser.Risks(state)...)
}

// mending says what to do about so many mismatched keys, of which these are a sample.
func mending(sample []api.DriftedKey, keys int64) string {
	const repair = "copy again with `tidemark repair`"
	if len(sample) == 0 || sample[0].Repairable {
		return repair
	}
	text := fmt.Sprintf("mend by hand those that repair cannot, such as key %s of table %q: %s", sample[0].Key, sample[0].Table, sample[0].WayOn)
	if keys > int64(len(sample)) || slices.ContainsFunc(sample, func(key api.DriftedKey) bool { return key.Repairable }) {
		text += "; any others, " + repair
	}
	return text
}
