package api

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// UsualPause is the most that a switch holds writes, and longestPause the most that a rollback may be given.
	UsualPause   = 5 * time.Second
	longestPause = 10 * time.Minute
	// UsualSkip is the default of SkipNumbers.
	UsualSkip = 1_000_000
	// MaxListed bounds each list in a SwitchReport.
	MaxListed = 1000
)

// SwitchRequest asks for a side to become live.
type SwitchRequest struct {
	To     side.Role `json:"to"`
	DryRun bool      `json:"dry_run"`
	// By names who asks, for the record.
	By string `json:"by"`
	Waivers
}

// Waivers are what an operator gives up to get a rollback through. Each is a flag of the command.
type Waivers struct {
	// SlowWrites has the gateways refuse some writes until replay has caught up.
	SlowWrites bool `json:"slow_writes,omitempty"`
	// MaxPause replaces UsualPause, and lets any lag drain in the pause.
	MaxPause time.Duration `json:"max_pause,omitempty"`
	// AcceptUnchecked goes ahead although the source may have foreign writes that have yet to be found or judged.
	AcceptUnchecked bool `json:"accept_unchecked,omitempty"`
	// AcceptDrift opens the source with its orphans, and with its own rows of the keys that differ.
	AcceptDrift bool `json:"accept_drift,omitempty"`
	// AcceptLoss names the tables whose refused rows are left behind.
	AcceptLoss []string `json:"accept_loss,omitempty"`
	// WithoutRouters names the routers that the freeze does not wait for.
	WithoutRouters []string `json:"without_routers,omitempty"`
	// WithoutTarget opens the source on the whole transactions that it has, and strands the rest. AcceptLoss must name the target.
	WithoutTarget bool `json:"without_target,omitempty"`
	// SkipNumbers is how many numbers each of the source's sequences then passes over.
	SkipNumbers *int64 `json:"skip_numbers,omitempty"`
}

// Flags returns the waivers as the command line has them, or "".
func (w Waivers) Flags() string {
	var flags []string
	for flag, set := range map[string]bool{
		"--slow-writes": w.SlowWrites, "--max-pause " + w.MaxPause.String(): w.MaxPause != 0, "--accept-unchecked": w.AcceptUnchecked, "--accept-drift": w.AcceptDrift,
		"--without-target": w.WithoutTarget,
	} {
		if set {
			flags = append(flags, flag)
		}
	}
	for _, table := range w.AcceptLoss {
		flags = append(flags, "--accept-loss "+table)
	}
	for _, router := range w.WithoutRouters {
		flags = append(flags, "--without-router "+router)
	}
	if w.SkipNumbers != nil {
		flags = append(flags, fmt.Sprint("--skip-numbers ", *w.SkipNumbers))
	}
	slices.Sort(flags)
	return strings.Join(flags, " ")
}

// Validate fails for a request that no migration could take.
func (r SwitchRequest) Validate() error {
	for _, router := range r.WithoutRouters {
		if host, port, err := net.SplitHostPort(router); err != nil || host == "" || port == "" {
			return fmt.Errorf("--without-router takes HOST:PORT, not %q", router)
		}
	}
	switch {
	case r.To != side.Source && r.To != side.Target:
		return fmt.Errorf("there is no side %q", r.To)
	case r.To == side.Target && r.Flags() != "":
		return errors.New("only a rollback takes " + r.Flags())
	case r.SkipNumbers != nil && !r.WithoutTarget:
		return errors.New("--skip-numbers needs --without-target")
	case r.SkipNumbers != nil && *r.SkipNumbers < 0:
		return fmt.Errorf("--skip-numbers cannot be negative, as %d is", *r.SkipNumbers)
	case r.SlowWrites && r.WithoutTarget:
		return errors.New("--slow-writes waits for replay to catch up, which --without-target does not")
	case r.MaxPause != 0 && (r.MaxPause < UsualPause || r.MaxPause > longestPause):
		return fmt.Errorf("--max-pause must be from %v to %v, not %v", UsualPause, longestPause, r.MaxPause)
	}
	return nil
}

// ErrWithoutTarget refuses a rollback that could only do without the target, and has not been told to.
var ErrWithoutTarget = errors.New("cannot roll back without the target unless its last writes are left behind; " +
	"bring it back and then roll back, or leave them with `tidemark rollback --without-target --accept-loss target`")

// SwitchReport describes a switch that committed, or a dry run that would have.
type SwitchReport struct {
	Live    side.Role `json:"live"`
	Attempt uint64    `json:"attempt"`
	DryRun  bool      `json:"dry_run"`
	// PauseSeconds runs from before the freeze until the new side is open. It is
	// 0 if the control node that ran the switch was lost.
	PauseSeconds float64  `json:"pause_seconds"`
	Warnings     []string `json:"warnings,omitempty"`
	// LeftBehind is set for a rollback without the target.
	LeftBehind *LeftBehind `json:"left_behind,omitempty"`
	Accepted
}

// Accepted is what a rollback's waivers have let through.
type Accepted struct {
	// Drift has the keys that differ, and Stranded those whose rows the source has refused.
	Drift    Listed[Mismatch] `json:"drift,omitzero"`
	Stranded Listed[Mismatch] `json:"stranded,omitzero"`
	Orphans  Listed[Orphan]   `json:"orphans,omitzero"`
}

// Listed counts some items, and has the first MaxListed.
type Listed[T any] struct {
	Count int64 `json:"count"`
	First []T   `json:"first"`
}

// Add takes one more.
func (l *Listed[T]) Add(item T) {
	if l.Count++; l.Count <= MaxListed {
		l.First = append(l.First, item)
	}
}
