package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	barWidth = 24
	// fewLines is the most that a list of hot keys, damage or events takes.
	fewLines = 3
)

// sheet is lines with a label at the left.
type sheet []string

func (s *sheet) add(label string, texts ...string) {
	for _, text := range texts {
		*s, label = append(*s, fmt.Sprintf("%-10s %s", label, text)), ""
	}
}

func each[T any](items []T, text func(T) string) (texts []string) {
	for _, item := range items {
		texts = append(texts, text(item))
	}
	return texts
}

func first[T any](items []T) []T  { return items[:min(len(items), fewLines)] }
func latest[T any](items []T) []T { return items[max(len(items)-fewLines, 0):] }

func statusText(status api.Status) string {
	var s sheet
	s.add("Migration", fmt.Sprintf("%s (%s)", cmp.Or(status.Name, "none"), status.Phase))
	s.add("Live", sideText(status, status.Live))
	if len(status.Databases) > 0 {
		s.add("Other side", sideText(status, status.Live.Other()))
	}
	if status.NotClosed {
		s.add("Not closed", "the target; a client that ignores the route can write there, and read stale rows")
	}
	s.add("Traffic", trafficText(status.Production)...)
	if !slices.Contains([]api.Phase{api.Idle, api.Finished, api.Aborted}, status.Phase) {
		s.addMigration(status)
	}
	s.add("Not served", status.Lost...)
	if failing := len(status.Errors); failing > 0 && status.Troubled() {
		status.Errors = []string{human.Plural(failing, "call") + "; for the errors, run `tidemark status --json`"}
	}
	s.add("Retrying", status.Errors...)
	s.add("Nodes", nodesText(status.Nodes)...)
	s.add("Lately", each(first(status.History), eventText)...)
	return strings.Join(s, "\n")
}

func sideText(status api.Status, role side.Role) string {
	text := fmt.Sprintf("the %s %s", role, status.Doing(role))
	if name := status.Database(role).Name; name != "" {
		text += " (" + name + ")"
	}
	return text
}

func (s *sheet) addMigration(status api.Status) {
	s.add("Copy", progressText(status.Copy)+", "+human.Count(status.Copy.Discarded)+" discarded")
	if status.Copy.Limit != "" {
		s.add("Limit", "the copy waits most for "+status.Copy.Limit.Phrase())
	}
	s.add("Tables", tablesText(status.Tables)...)
	s.add("Sweep", progressText(status.Sweep))
	retained := human.Size(status.RetainedLogBytes)
	if status.MaxRetainedLogBytes > 0 {
		retained += " of at most " + human.Size(status.MaxRetainedLogBytes)
	}
	if status.LogWindowSeconds > 0 {
		retained = "the last " + human.Estimate(status.LogWindowSeconds) + ", which the lag must not pass"
	}
	s.add("Replay", fmt.Sprintf("lag %s, %s in %s, log retained: %s", human.Duration(status.LagSeconds),
		human.Plural(status.Replay.Changes, "change"), human.Plural(status.Replay.Writes, "write"), retained))
	s.add("Hot keys", each(first(status.HotKeys), func(k api.HotKey) string {
		return fmt.Sprintf("%s %s, %s writes/s", k.Table, k.Key, human.Count(k.WritesPerSecond))
	})...)
	s.add("Proof", fmt.Sprintf("%s old, %s", human.Duration(status.ProofAgeSeconds), human.Plural(status.Drift, "mismatched key")))
	if status.ForeignWrites > 0 {
		s.add("Foreign", human.Plural(status.ForeignWrites, "write")+" that a side took while it was not live; list with `tidemark verify`")
	}
	if c := status.ComparedReads; c != nil && c.Equal+c.Different+c.Inconclusive+c.Dropped == 0 {
		s.add("Compared", "no reads so far; only those through a gateway are compared, once the copy and the sweep have ended, and none by a plain driver")
	} else if c != nil {
		s.add("Compared", fmt.Sprintf("%s equal, %s different, %s inconclusive, %s dropped", human.Plural(c.Equal, "read"), human.Count(c.Different), human.Count(c.Inconclusive), human.Count(c.Dropped)),
			fmt.Sprintf("p50 %.1f ms and p99 %.1f ms on the source, %.1f and %.1f on the target", 1e3*c.Source.P50Seconds, 1e3*c.Source.P99Seconds, 1e3*c.Target.P50Seconds, 1e3*c.Target.P99Seconds))
	}
	s.add("Scrub", each(status.Scrub, scrubText)...)
	s.add("Damage", each(latest(status.Damage), plan.Finding.String)...)
	s.add("Was wrong", each(latest(status.WrongVersions), plan.WrongVersion.String)...)
	s.add("Claims", each(status.Claims, claimsText)...)
	s.add("Throttle", throttleText(status))
	s.add("Time left", timeLeftText(status)...)
	s.add("Warning", status.Warnings...)
	if status.Ready {
		s.add("Ready", fmt.Sprintf("a switch to the %s would be accepted now", status.Live.Other()))
	}
	s.add("Blocked", status.Blockers...)
}

func barText(p api.Progress) string {
	filled := int(min(max(p.Fraction, 0), 1) * barWidth)
	text := fmt.Sprintf("[%s%s] %4s", strings.Repeat("#", filled), strings.Repeat("-", barWidth-filled), human.Percent(p.Fraction))
	if p.RemainingSeconds > 0 {
		text += " (" + human.Estimate(p.RemainingSeconds) + " left)"
	}
	return text
}

func progressText(p api.Progress) string {
	return fmt.Sprintf("%s  %s, %s", barText(p), human.Plural(p.Rows, "row"), human.Size(p.Bytes))
}

// waitText is progress in one short line.
func waitText(status api.Status) string {
	switch status.Phase {
	case api.Copying:
		return "Copy  " + barText(status.Copy)
	case api.Verifying:
		return "Sweep " + barText(status.Sweep)
	}
	return fmt.Sprintf("%s, lag %s, %s", status.Phase, human.Duration(status.LagSeconds), human.Plural(len(status.Blockers), "blocker"))
}

// tablesText counts the tables that are copied, and shows the largest under way.
func tablesText(tables []api.TableStatus) []string {
	open := slices.DeleteFunc(slices.Clone(tables), func(t api.TableStatus) bool { return t.Copy.Fraction >= 1 })
	slices.SortStableFunc(open, func(a, b api.TableStatus) int { return cmp.Compare(b.Copy.Bytes, a.Copy.Bytes) })
	return append([]string{fmt.Sprintf("%s of %s copied", human.Count(len(tables)-len(open)), human.Count(len(tables)))},
		each(first(open), func(t api.TableStatus) string { return barText(t.Copy) + "  " + t.Name })...)
}

func trafficText(p api.Production) (texts []string) {
	add := func(noun string, load api.Load) {
		text := fmt.Sprintf("%s %s/s", human.Count(load.PerSecond), noun)
		if load.P99Seconds > 0 {
			text += fmt.Sprintf(", p99 %.1f ms", load.P99Seconds*1000)
		}
		if load.BaselineP99Seconds > 0 {
			text += fmt.Sprintf(" (%.1f ms undisturbed)", load.BaselineP99Seconds*1000)
		}
		if load.BeforeP99Seconds > 0 {
			text += fmt.Sprintf(", %+.0f%% since the start", 100*(load.P99Seconds/load.BeforeP99Seconds-1))
		}
		if load.PerSecond > 0 {
			texts = append(texts, text)
		}
	}
	if p.Probed {
		add("probes", p.Reads)
	} else {
		add("reads", p.Reads)
	}
	add("writes", p.Writes)
	return texts
}

func throttleText(status api.Status) string {
	text := "reading " + human.Size(status.Throttle.UsedBytesPerSecond) + "/s"
	if status.Throttle.BytesPerSecond > 0 {
		text += " of " + human.Size(status.Throttle.BytesPerSecond) + "/s"
	}
	if status.MaxBytesPerSecond > 0 {
		text += ", capped at " + human.Size(status.MaxBytesPerSecond) + "/s"
	}
	if percent := status.Throttle.MaxSlowdownPercent; percent > 0 {
		text += fmt.Sprintf(", p99 may grow by %d%%", percent)
	}
	if status.Throttle.Reason != "" {
		text += ": " + status.Throttle.Reason
	}
	return text
}

func scrubText(scrub api.Scrub) string {
	text := "in its first pass"
	if scrub.PeriodSeconds > 0 {
		text = fmt.Sprintf("every %s, nothing older than %s", human.Duration(scrub.PeriodSeconds), human.Duration(scrub.AgeSeconds))
	}
	if scrub.Advice != "" {
		text += "; to come within 10 minutes, " + scrub.Advice
	}
	return fmt.Sprintf("the %s, by %s: %s", scrub.Side, scrub.Method, text)
}

func eventText(event api.Event) string {
	text := event.Time.Local().Format(time.DateTime+" MST") + " " + event.Text
	if event.By != "" {
		text += ", by " + event.By
	}
	return text
}

func nodesText(nodes []api.Node) []string {
	roles := map[string]int{}
	var counts, silent []string
	for _, n := range nodes {
		if roles[n.Role]++; n.Silent() {
			silent = append(silent, fmt.Sprintf("%s has been silent for %s", n.Name, human.Duration(n.SilentSeconds)))
		}
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		counts = append(counts, human.Plural(roles[role], strings.Replace(role, "control", "control node", 1)))
	}
	if len(silent) > fewLines {
		silent = append(first(silent), fmt.Sprintf("and %s more", human.Count(len(silent)-fewLines)))
	}
	return append([]string{cmp.Or(strings.Join(counts, ", "), "none")}, silent...)
}
