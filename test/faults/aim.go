package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/hook"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/pair"
)

var (
	// AIM is like "rename=kill self,pause primary;reread=silence self".
	aims   = map[string][]card{}
	spread = map[string]time.Duration{"making": 150, "insert": 30, "rename": 250, "landing": 30, "reread": 30, "chunk": 30, "look": 30, "early": 30, "parted": 30}
)

func hookFile(name string) string { return filepath.Join(hook.Dir(), name) }

func (s *siege) arm() {
	_ = os.MkdirAll(hook.Dir(), 0o700)
	if os.Getenv("SPOIL") != "" {
		_ = os.WriteFile(hookFile("spoil"), nil, 0o600)
	}
	if os.Getenv("SLOW") != "" {
		_ = os.WriteFile(hookFile("slow"), nil, 0o600)
	}
	for part := range strings.SplitSeq(os.Getenv("AIM"), ";") {
		point, list, _ := strings.Cut(part, "=")
		for f := range strings.SplitSeq(list, ",") {
			kind, role, _ := strings.Cut(f, " ")
			aims[point] = append(aims[point], card{kind, node.Role(role)})
		}
		_ = os.WriteFile(hookFile("quota."+point), nil, 0o600)
	}
}

func (s *siege) whileCopying(ctx context.Context) error {
	if os.Getenv("AIM") == "" {
		if err := s.whileCopyingBlindly(ctx); err != nil {
			return err
		}
		return s.quickRollbacks(ctx)
	}
	s.asked = ""
	for last := time.Now(); s.latest.Load().Phase != api.Replicating && s.latest.Load().Phase != api.Halted; time.Sleep(20 * time.Millisecond) {
		if time.Since(last) > patience {
			return fmt.Errorf("the copy stands: %+v", *s.latest.Load())
		}
		waits, _ := filepath.Glob(hookFile("wait.*"))
		if len(waits) == 0 {
			continue
		}
		wait := anyOf(s.random, waits)
		parts := strings.Split(filepath.Base(wait), ".")
		point := parts[1]
		pid, _ := strconv.Atoi(parts[2])
		at := slices.IndexFunc(s.Nodes, func(n *local.Node) bool { held, _ := node.Holder(n.Dir); return held == pid })
		if at < 0 || len(aims[point]) == 0 {
			_ = os.Remove(wait)
			continue
		}
		c, self := aims[point][0], s.Nodes[at]
		var f fault
		if c.role == "self" {
			f.Kind, f.Role, f.Node = c.kind, string(self.Role), self.Name
			f.inject = func() (func() error, error) {
				switch c.kind {
				case "kill":
					return self.Start, self.Kill()
				case "pause":
					return self.Resume, self.Pause()
				case "unheard":
					return func() error { return s.wakeUnheard(ctx, self) }, self.Pause()
				}
				var addresses []string
				for _, router := range s.pair.Mongo.Routers {
					addresses = append(addresses, router.Addr)
				}
				heal, count, err := pair.Silence([]int{pid}, addresses)
				slog.Info("silenced", "connections", count)
				return func() error { time.Sleep(8 * time.Second); return heal() }, err
			}
		} else {
			var err error
			if f, err = s.draw(ctx, &deck[card]{all: []card{c}}); err != nil {
				return err
			}
		}
		if os.Remove(wait) != nil {
			continue
		}
		if aims[point] = aims[point][1:]; len(aims[point]) == 0 {
			_ = os.Remove(hookFile("quota." + point))
		}
		if point == "making" { // several at once
			for _, other := range waits[:min(len(waits), 6)] {
				if strings.Contains(other, "wait.making") {
					_ = os.Remove(other)
				}
			}
		}
		time.Sleep(5*time.Millisecond + time.Duration(s.random.Float64()*float64(spread[point]*time.Millisecond)))
		now := make(chan struct{})
		close(now)
		stop := s.watchOutages(ctx, f, "")
		err := s.suffer(ctx, f, "copy at "+point, func() { s.hold(ctx, f, now, 3*time.Second) }, s.recover)
		if stop(); err != nil {
			return err
		}
		last = time.Now()
	}
	fmt.Println("faults not made:", aims)
	clear(aims)
	_ = os.Remove(hookFile("slow"))
	for point := range spread {
		_ = os.Remove(hookFile("quota." + point))
	}
	if os.Getenv("SPOIL") != "" {
		if err := s.judgeSpoiled(ctx); err != nil {
			return err
		}
	}
	return s.quickRollbacks(ctx)
}

// judgeSpoiled compares what the first sweep has reported with what differs.
func (s *siege) judgeSpoiled(ctx context.Context) error {
	release := s.load.Hold()
	defer release()
	_ = os.Remove(hookFile("spoil"))
	first := *s.latest.Load()
	p, err := s.verify(ctx)
	if err != nil {
		return err
	}
	wrong, _, err := s.load.AuditExtras(ctx)
	differ, unreported, needless := map[string]bool{}, []string{}, []string{}
	for _, w := range wrong {
		if key, _, ok := strings.Cut(w, " differs "); ok {
			differ[key] = true
		}
	}
	count := len(differ)
	for _, k := range p.Mismatches.keys() {
		if key := fmt.Sprint(k.Table, " ", k.ID); differ[key] {
			delete(differ, key)
		} else {
			needless = append(needless, key)
		}
	}
	for key := range differ {
		unreported = append(unreported, key)
	}
	fmt.Println("SPOIL at", s.recorder.Now(), "first drift", first.Drift, "ready", first.Ready, "differ", count, "reported", len(p.Mismatches), "unreported", len(unreported), unreported[:min(len(unreported), 20)], "needless", needless)
	for _, command := range []string{"repair", "dismiss"} {
		if output, err := s.command(ctx, command).CombinedOutput(); err != nil {
			fmt.Printf("SPOIL %s: %v %.300s\n", command, err, output)
		}
	}
	return err
}

// quickRollbacks asks for each rollback as soon as its cutover has returned.
func (s *siege) quickRollbacks(ctx context.Context) error {
	n, _ := strconv.Atoi(os.Getenv("QUICK"))
	for range n {
		if _, err := s.awaitReady(ctx); err != nil {
			return err
		}
		s.load.SetCopying(false)
		for _, to := range []side.Role{side.Target, side.Source} {
			w := history.Switch{Span: history.Span{Start: s.recorder.Now()}, To: to, Live: to}
			cmd := s.command(ctx, verbOf(to))
			output, _ := cmd.CombinedOutput()
			w.Output, w.Exit, w.End = string(output), cmd.ProcessState.ExitCode(), s.recorder.Now()
			fmt.Printf("QUICK %s %v exit %d %.100q\n", verbOf(to), w.End-w.Start, w.Exit, output)
			if w.Exit != 0 {
				w.Live = to.Other()
			}
			if s.recorder.Add(history.Event{Switch: &w}); w.Exit != 0 {
				break
			}
		}
		time.Sleep(2 * time.Second)
	}
	return nil
}

func (d *drill) auditExtras(ctx context.Context) error {
	wrong, summary, err := d.load.AuditExtras(ctx)
	if err != nil {
		return err
	}
	text, _ := os.ReadFile(hookFile("seen"))
	seen := map[string]int{}
	for point := range strings.FieldsSeq(string(text)) {
		seen[point]++
	}
	fmt.Println("EXTRAS wrong", len(wrong), summary, "points", seen)
	for _, w := range wrong[:min(len(wrong), 10)] {
		d.recorder.Add(history.Event{Stall: &history.Stall{Time: d.recorder.Now(), What: "EXTRA " + w}})
	}
	return nil
}

// plantLoss has replay drop 110 writes, kills every worker before they can be read back, and waits for the report unasked.
func (s *siege) plantLoss(ctx context.Context) error {
	if os.Getenv("LOSS") == "" {
		return nil
	}
	if s.latest.Load().Live == side.Target {
		if _, err := s.awaitReady(ctx); err != nil {
			return err
		}
		if err := s.insist(ctx, nil, "rollback"); err != nil {
			return err
		}
	}
	status, err := s.awaitReady(ctx)
	if err != nil {
		return err
	}
	s.latest.Store(&status)
	var wide strings.Builder
	for i := 10; i < 100; i++ {
		fmt.Fprintf(&wide, "UPDATE x%d SET n = n WHERE id <= 10;", i)
	}
	_ = retry.Sleep(ctx, 12*time.Second)
	err = errors.Join(s.load.Exec(ctx, wide.String()), retry.Sleep(ctx, time.Second), os.WriteFile(hookFile("lose"), nil, 0o600))
	began := time.Now()
	err = errors.Join(err, s.load.Exec(ctx, wide.String()+"UPDATE x7 SET n = n + 1000000 WHERE id BETWEEN 1 AND 10; UPDATE bulk0 SET n = n + 1000000 WHERE id BETWEEN 2001 AND 2100"), retry.Sleep(ctx, 1200*time.Millisecond))
	before, _ := api.GetStatus.Do(ctx, s.Caller, api.Nothing{})
	for _, n := range s.Role(node.Worker) {
		err = errors.Join(err, n.Kill())
	}
	_ = os.Remove(hookFile("lose"))
	for _, n := range s.Role(node.Worker) {
		err = errors.Join(err, n.Start())
	}
	if err != nil {
		return err
	}
	output, refusal := s.command(ctx, "cutover").CombinedOutput()
	fmt.Printf("LOSS drift at the kill %d; cutover: %v %.300s\n", before.Drift, refusal, output)
	status, err = s.awaitStatus(ctx, "the lost writes' report", func(s api.Status) bool { return s.Drift >= 110 })
	fmt.Println("LOSS drift", status.Drift, "wrong versions", len(status.WrongVersions), "after", time.Since(began))
	wrong, _, _ := s.load.AuditExtras(ctx)
	fmt.Println("LOSS the plain comparison finds", len(wrong))
	if err != nil {
		return err
	}
	for _, command := range []string{"repair", "dismiss"} {
		if output, err := s.command(ctx, command).CombinedOutput(); err != nil {
			fmt.Printf("LOSS %s: %v %.300s\n", command, err, output)
		}
	}
	return nil
}
