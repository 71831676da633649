package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/api"
)

const (
	barWidth = 24
	// A node that has been silent for this long is named.
	silentSeconds = 3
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

func latest[T any](items []T) []T { return items[max(len(items)-fewLines, 0):] }

func statusText(status api.Status) string {
	var s sheet
	s.add("Migration", fmt.Sprintf("%s (%s)", cmp.Or(status.Name, "none"), status.Phase))
	s.add("Live", fmt.Sprintf("the %s takes reads and writes", status.Live))
	s.add("Traffic", trafficText(status.Production)...)
	if !slices.Contains([]api.Phase{api.Idle, api.Finished, api.Aborted}, status.Phase) {
		s.addMigration(status)
	}
	s.add("Retrying", status.Errors...)
	s.add("Nodes", nodesText(status.Nodes)...)
	s.add("Lately", each(latest(status.History), eventText)...)
	return strings.Join(s, "\n")
}

func (s *sheet) addMigration(status api.Status) {
	s.add("Copy", progressText(status.Copy)+", "+count(status.Copy.Discarded)+" discarded")
	s.add("Sweep", progressText(status.Sweep))
	retained := size(status.RetainedLogBytes)
	if status.MaxRetainedLogBytes > 0 {
		retained += " of at most " + size(status.MaxRetainedLogBytes)
	}
	s.add("Replay", fmt.Sprintf("lag %s, %s in %s, log retained: %s", duration(status.LagSeconds),
		plural(status.Replay.Changes, "change"), plural(status.Replay.Writes, "write"), retained))
	s.add("Hot keys", each(status.HotKeys[:min(len(status.HotKeys), fewLines)], func(k api.HotKey) string {
		return fmt.Sprintf("%s %s, %s writes/s", k.Table, k.Key, count(int64(k.WritesPerSecond)))
	})...)
	s.add("Proof", fmt.Sprintf("%s old, %s", duration(status.ProofAgeSeconds), plural(status.Drift, "mismatched key")))
	s.add("Scrub", each(status.Scrub, scrubText)...)
	for _, finding := range latest(status.Damage) {
		s.add("Damage", finding.String())
	}
	s.add("Throttle", throttleText(status))
	if status.Ready {
		s.add("Ready", fmt.Sprintf("a switch to the %s would be accepted now", status.Live.Other()))
	}
	s.add("Blocked", status.Blockers...)
}

func progressText(p api.Progress) string {
	fraction := min(max(p.Fraction, 0), 1)
	filled := int(fraction * barWidth)
	text := fmt.Sprintf("[%s%s] %3d%%", strings.Repeat("#", filled), strings.Repeat("-", barWidth-filled), int(fraction*100))
	if p.RemainingSeconds > 0 {
		text += " (" + duration(p.RemainingSeconds) + " left)"
	}
	return fmt.Sprintf("%s  %s, %s", text, plural(p.Rows, "row"), size(p.Bytes))
}

func trafficText(p api.Production) (texts []string) {
	add := func(noun string, load api.Load) {
		text := fmt.Sprintf("%s %s/s, p99 %.1f ms", count(int64(load.PerSecond)), noun, load.P99Seconds*1000)
		if load.BaselineP99Seconds > 0 {
			text += fmt.Sprintf(" (%.1f ms undisturbed)", load.BaselineP99Seconds*1000)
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
	text := "reading " + size(int64(status.Throttle.UsedBytesPerSecond)) + "/s"
	if status.Throttle.BytesPerSecond > 0 {
		text += " of " + size(int64(status.Throttle.BytesPerSecond)) + "/s"
	}
	if status.MaxBytesPerSecond > 0 {
		text += ", capped at " + size(status.MaxBytesPerSecond) + "/s"
	}
	if status.Throttle.Reason != "" {
		text += ": " + status.Throttle.Reason
	}
	return text
}

func scrubText(scrub api.Scrub) string {
	if scrub.PeriodSeconds == 0 {
		return fmt.Sprintf("the %s, by %s: in its first pass", scrub.Side, scrub.Method)
	}
	return fmt.Sprintf("the %s, by %s: every %s, nothing older than %s",
		scrub.Side, scrub.Method, duration(scrub.PeriodSeconds), duration(scrub.AgeSeconds))
}

func eventText(event api.Event) string {
	text := event.Time.Local().Format(time.DateTime) + " " + event.Text
	if event.By != "" {
		text += " (" + event.By + ")"
	}
	return text
}

func nodesText(nodes []api.Node) []string {
	roles := map[string]int{}
	var counts, silent []string
	for _, n := range nodes {
		if roles[n.Role]++; n.SilentSeconds >= silentSeconds {
			silent = append(silent, fmt.Sprintf("%s has been silent for %s", n.Name, duration(n.SilentSeconds)))
		}
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		counts = append(counts, fmt.Sprint(roles[role], " ", role))
	}
	return append([]string{cmp.Or(strings.Join(counts, ", "), "none")}, silent...)
}
