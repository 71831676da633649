package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

const (
	// MaxLag and maxProofAge are the most that a switch accepts.
	MaxLag      = time.Second
	maxProofAge = 10 * time.Second
)

// These name the ways through a rollback's blockers.
const (
	LongerPause     = "allow a longer pause with `tidemark rollback --max-pause 60s`"
	AcceptUnchecked = "go ahead without that check with `tidemark rollback --accept-unchecked`"
	slowWrites      = "have the gateways slow writes until replay catches up with `tidemark rollback --slow-writes`, or " + LongerPause
)

func when(list *[]string, blocked bool, format string, args ...any) {
	if blocked {
		*list = append(*list, fmt.Sprintf(format, args...))
	}
}

// Blockers lists why a switch with these waivers would be refused: what lasts, and what usually
// passes within moments.
func (r *Reporter) Blockers(state *plan.State, waivers api.Waivers) (lasting, passing []string) {
	lasting = r.term.Stops(state)
	if later := r.warden.LaterMigration(state); later != nil {
		lasting = append(lasting, later.Error())
	}
	if passing, _ = r.stalls(state, waivers); state.Stage != plan.Running {
		return lasting, passing
	}
	back := state.Live == side.Target
	feeds := r.term.Board.Replication()
	_, slots := r.term.Board.Workers()
	copying := state.Copying()
	drift := r.drift.Count()
	tried, wayBack, _ := r.rehearser.Latest(state, waivers)

	if state.Rescue != nil {
		if lasting = append(lasting, state.Rescue.WayOn()); state.Rescue.LeftTarget() {
			return lasting, nil
		}
	}
	when(&lasting, copying, "the copy is not finished")
	when(&lasting, !copying && len(state.Jobs) > 0, "the sweep is not finished")
	// Whether some waivers cover every key is found out key by key.
	if drift > 0 && !waivers.AcceptDrift && len(waivers.AcceptLoss) == 0 {
		sample := r.drift.Sample(state)
		lasting = append(lasting, fmt.Sprintf("drift: %s; list with `tidemark verify`, and %s%s", human.Plural(drift, "mismatched key"), mending(sample, drift), waysThrough(state, sample)))
	}
	for _, finding := range state.LiveDamage() {
		when(&lasting, drift > 0 && !waivers.AcceptDrift, "%v, and is live: the %s may hold the only good copy", finding, state.Live.Other())
		when(&lasting, finding.Refusing, "%v, and refuses their keys; write them again, then run `tidemark repair --accept-damage`", finding)
	}
	if !back {
		wrong, unfinished := r.guard.ClaimsBlockers(state)
		lasting, passing = append(lasting, wrong...), slices.Concat(passing, migration.Unindexed(state), unfinished)
		// A rollback in an emergency does not wait for an audit.
		writes, known := r.foreign.Awaiting(state.Migration)
		when(&lasting, writes > 0, "%s", foreign.Advice(writes, state.Live))
		when(&passing, !known, "the record of foreign writes has not been read yet")
	}
	lasting = append(lasting, r.term.Notices.Blockers()...)

	when(&passing, slots == 0, "no worker is running; start one with `tidemark node worker`")
	when(&passing, state.Switch != nil, "a switch is under way")
	if back {
		patient := waivers.SlowWrites || waivers.MaxPause > 0
		starting, lagging := "; if that lasts, "+slowWrites, "; "+slowWrites
		if len(r.Outage(state)) > 0 { // No patience helps.
			starting, lagging = "", ""
		}
		when(&passing, feeds.Starting > 0 && !patient, "waiting for %s to catch up%s", human.Plural(feeds.Starting, "log reader"), starting)
		when(&passing, feeds.DrainLag > MaxLag && !patient, "%s%s", lagText(feeds.Lag), lagging)
		when(&passing, feeds.SearchAge > maxProofAge && !waivers.AcceptUnchecked,
			"the proof that the source has no foreign write is %.0f s old, and must be under %v; %s", feeds.SearchAge.Seconds(), maxProofAge, AcceptUnchecked)
	} else {
		when(&passing, feeds.Unheard > 0, "waiting for %s to catch up", human.Plural(feeds.Unheard, "log reader"))
		when(&passing, feeds.Lag > MaxLag, "%s", lagText(feeds.Lag))
		when(&passing, feeds.ProofAge > maxProofAge, "the proof is %.0f s old, and must be under %v", feeds.ProofAge.Seconds(), maxProofAge)
		when(&passing, r.drift.Late(), "some keys are still being checked")
		when(&passing, !tried && !copying, "the way back has not been tried yet")
	}
	when(&passing, wayBack != nil, "the way back cannot be used: %v", wayBack)
	return lasting, append(passing, r.rehearser.Risks(state)...)
}

func lagText(lag time.Duration) string {
	return fmt.Sprintf("lag is %.1f s, and must be under %v", lag.Seconds(), MaxLag)
}

// Warnings lists what is wrong and does not stand in a switch's way.
func (r *Reporter) Warnings(state *plan.State, waivers api.Waivers) (texts []string) {
	_, _, warning := r.rehearser.Latest(state, waivers)
	when(&texts, warning != nil, "after a rollback, this would stand in the next cutover's way: %v", warning)
	return texts
}

// waysThrough names the flags that let a rollback pass a sample of the drift.
func waysThrough(state *plan.State, sample []api.DriftedKey) string {
	if state.Live != side.Target {
		return ""
	} else if len(sample) == 0 {
		sample = make([]api.DriftedKey, 1)
	}
	ways := []string{""}
	for _, key := range sample {
		if way := drift.WayThrough(key.Table, key.Refused); !slices.Contains(ways, way) {
			ways = append(ways, way)
		}
	}
	return strings.Join(ways, "; or ")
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
