package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

const shownViolations = 5

type complain func(format string, args ...any)

var checks = []struct {
	name string
	run  func(*History, complain)
}{
	{"linearizable", (*History).checkLinearizable},
	{"strictly serializable", (*History).checkSerializable},
	{"balances", (*History).checkBalances},
	{"exact counters", (*History).checkCounters},
	{"refused writes", (*History).checkRefusals},
	{"true refusals", (*History).checkFinalRefusals},
	{"stored order", (*History).checkStoredOrder},
	{"one writable side", (*History).checkOneSide},
	{"write pause", (*History).checkPauses},
	{"application's wait", (*History).checkWaits},
	{"no false drift", (*History).checkDrift},
	{"drift found", (*History).checkPlanted},
	{"equal sides", (*History).checkContents},
	{"still after abort", (*History).checkAborted},
	{"resumed copy", (*History).checkResumes},
	{"progress", (*History).checkProgress},
}

// Check returns what each failing check found.
func (h *History) Check() map[string][]string {
	found := map[string][]string{}
	for _, check := range checks {
		check.run(h, func(format string, args ...any) {
			found[check.name] = append(found[check.name], fmt.Sprintf(format, args...))
		})
	}
	return found
}

// Report checks the history, prints what it covered and found, and reports
// whether every check passed.
func (h *History) Report(w io.Writer) bool {
	h.summarize(w)
	found := h.Check()
	for _, check := range checks {
		violations := found[check.name]
		if len(violations) == 0 {
			fmt.Fprintf(w, "ok    %s\n", check.name)
			continue
		}
		fmt.Fprintf(w, "FAIL  %s: %d\n", check.name, len(violations))
		for _, violation := range violations[:min(len(violations), shownViolations)] {
			fmt.Fprintf(w, "        %s\n", violation)
		}
	}
	return len(found) == 0
}

// Committed counts the switches that changed the live side.
func (h *History) Committed() (count int) {
	for _, s := range h.Switches {
		if s.Live == s.To {
			count++
		}
	}
	return count
}

func (h *History) summarize(w io.Writer) {
	var length time.Duration
	for _, op := range h.Ops {
		length = max(length, op.End)
	}
	fmt.Fprintf(w, "seed %d, %s: %d calls, %d samples, %d faults, %d switches of %d tried\n",
		h.Seed, length.Round(time.Second), len(h.Ops), len(h.Samples), len(h.Faults), h.Committed(), len(h.Switches))
	tally(w, "calls", h.Ops, func(op Op) string { return op.Via + " " + op.Outcome })
	tally(w, "faults", h.Faults, func(f Fault) string { return f.Kind })
	tally(w, "roles", h.Faults, func(f Fault) string { return f.Role })
	tally(w, "phases", h.Faults, func(f Fault) string { return f.Phase })
	tally(w, "switches", h.Switches, func(s Switch) string {
		return map[bool]string{true: "made", false: "not made"}[s.Live == s.To] + map[bool]string{true: " in peace", false: " under a fault"}[h.faultsIn(s.Span) == noFault]
	})
	var pauses []time.Duration
	for _, p := range h.pauses() {
		pauses = append(pauses, p.length.Round(time.Millisecond))
	}
	if slices.Sort(pauses); len(pauses) > 0 {
		fmt.Fprintf(w, "write pause in a switch: median %s, longest %s\n", pauses[len(pauses)/2], pauses[len(pauses)-1])
	}
	if len(h.Faults) > 0 {
		f := slices.MaxFunc(h.Faults, func(a, b Fault) int { return cmp.Compare(a.length(), b.length()) })
		fmt.Fprintf(w, "longest fault, with its recovery: %s, %s %s (%s) at %s\n", f.length().Round(time.Second), f.Kind, f.Role, f.Phase, f.Start.Round(time.Second))
	}
	h.summarizeMoney(w)
	h.summarizeWaits(w)
}

func tally[T any](w io.Writer, title string, items []T, name func(T) string) {
	counts := map[string]int{}
	for _, item := range items {
		counts[name(item)]++
	}
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(key, " ", counts[key]))
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "%s: %s\n", title, strings.Join(parts, ", "))
	}
}

func (h *History) checkDrift(complain complain) {
	for _, s := range h.Statuses {
		if s.Drift > 0 || s.Damage > 0 || s.Wrong > 0 || s.Phase == "halted" {
			complain("at %s the status was %s, with drift %d, damage %d and %d wrong versions: %q", s.Time, s.Phase, s.Drift, s.Damage, s.Wrong, s.Blockers)
		}
	}
}

func (h *History) checkPlanted(complain complain) {
	for _, p := range h.Planted {
		for _, key := range p.Keys {
			if !slices.Contains(p.Reported, key) {
				complain("%s is not listed among the %s", key, p.As)
			}
		}
		for _, key := range p.Reported {
			if !slices.Contains(p.Keys, key) {
				complain("%s is listed among the %s, and was not spoiled", key, p.As)
			}
		}
	}
}

func (h *History) checkResumes(complain complain) {
	for _, r := range h.Resumes {
		if r.After < r.Before {
			complain("at %s the copy fell from %d rows to %d", r.Time, r.Before, r.After)
		}
	}
}

func (h *History) checkProgress(complain complain) {
	for _, s := range h.Stalls {
		complain("at %s: %s", s.Time, s.What)
	}
	var healed time.Duration
	for _, f := range h.Faults {
		healed = max(healed, f.End)
	}
	for shard := range h.Shards {
		if !slices.ContainsFunc(h.Ops, func(op Op) bool { return op.Saved() && op.Shard == shard && op.Start > healed }) {
			complain("no key of shard %d was written after the last fault", shard)
		}
	}
}
