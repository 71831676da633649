package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// These tests damage the files of real nodes, which hold this many more accounts.
const filedAccounts = 20_000

var fileHarms = map[string]func(path string, bytes int64) error{
	"flipped": func(path string, bytes int64) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		var b [1]byte
		if _, err = file.ReadAt(b[:], bytes/4); err == nil {
			b[0] ^= 1
			_, err = file.WriteAt(b[:], bytes/4)
		}
		return err
	},
	"truncated": func(path string, bytes int64) error { return os.Truncate(path, bytes/4) },
	"removed":   func(path string, _ int64) error { return os.Remove(path) },
}

// eachDamage damages a file on each side in each way, before a cutover and after it.
func eachDamage(t *testing.T, replicas string, expect func(r *proofRig, damaged side.Role, since time.Time)) {
	t.Parallel()
	for role, nodes := range map[side.Role]node.Role{side.Source: node.SourceStorage, side.Target: node.Target} {
		for name, harm := range fileHarms {
			t.Run(string(role)+"/"+name, func(t *testing.T) {
				r := startFilled(t, filedAccounts, "", "--replicas", replicas, "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
				// With no replica, writes would bring lost rows back while they are being counted.
				if replicas != "1" {
					r.offer("the hot key", 200, addToHot)
				}
				for _, verb := range []string{"cutover", "rollback"} {
					r.Ready()
					victim := r.Role(nodes)[0]
					path, bytes, running := r.fileToDamage(victim)
					t.Logf("%s, with the %s live", filepath.Base(path), r.Status().Live)
					began := time.Now()
					if check(t, harm(path, bytes)); !running {
						check(t, victim.Start())
					}
					expect(r, role, began)
					r.Must("verify", "--full")
					if wrong, refused := r.readFiled(); len(wrong)+len(refused) > 0 {
						t.Fatalf("in the end %d accounts are wrong, and %d refused", len(wrong), len(refused))
					}
					switchOver(t, r.Cluster, verb)
				}
			})
		}
	}
}

// fileToDamage returns a node's largest file, and leaves the node stopped unless that is one of pages.
// A node that stops puts all that it holds in its files. Were one of Pebble's damaged while it ran, a compaction might mend that from the cache.
func (r *proofRig) fileToDamage(victim *local.Node) (path string, bytes int64, running bool) {
	for {
		check(r.t, victim.Stop())
		if path, bytes = largestDataFile(r.t, victim.Dir); filepath.Ext(path) != ".pages" {
			return path, bytes, false
		}
		check(r.t, victim.Start())
		r.Must("verify", "--full")
		// A node that starts moves the rows out of a file that has come to hold mostly replay, and removes that.
		if _, err := os.Stat(path); err == nil {
			return path, bytes, true
		}
	}
}

func largestDataFile(t testing.TB, dir string) (largest string, bytes int64) {
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || strings.Contains(path, ".damaged") || !slices.Contains([]string{".sst", ".pages"}, filepath.Ext(path)) {
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Size() > bytes {
			largest, bytes = path, info.Size()
		}
		return nil
	}))
	return largest, bytes
}

// readFiled reads every hundredth account, and returns those that were answered wrongly, and those that were refused.
func (r *proofRig) readFiled() (wrong, refused []int) {
	for id := firstFiller; id < firstFiller+filedAccounts && len(refused) < 2; id += 100 {
		switch right, err := r.holdsItsID(id); {
		case err != nil:
			refused = append(refused, id)
		case !right:
			wrong = append(wrong, id)
		}
	}
	return wrong, refused
}

func (r *proofRig) holdsItsID(id int) (bool, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Second)
	defer cancel()
	result, err := r.app.Do(ctx, client.Get("accounts", id))
	return err == nil && result.Rows[0].Exists() && result.Rows[0].Int("balance") == int64(id), err
}

// awaitFinding waits for the report of a damaged file, while no read gets a wrong answer.
func (r *proofRig) awaitFinding(role side.Role, since time.Time) (found plan.Finding) {
	clitest.Eventually(r.t, "the finding", func() bool {
		if wrong, _ := r.readFiled(); len(wrong) > 0 {
			r.t.Fatalf("these accounts were answered wrongly: %v", wrong)
		}
		for _, found = range r.Status().Damage {
			if found.Side == role && found.Time.After(since) && found.Unreadable != nil {
				return true
			}
		}
		return false
	})
	r.t.Logf("after %v: %v", found.Time.Sub(since).Round(time.Millisecond), found)
	return found
}

func TestADamagedFileIsRebuiltFromAReplicaAndItsKeysAreNamed(t *testing.T) {
	eachDamage(t, "3", func(r *proofRig, role side.Role, since time.Time) {
		u := r.awaitFinding(role, since).Unreadable
		if u.Missing || u.Keys == 0 || u.First == "" || !strings.Contains(r.Must("verify"), u.Last) {
			r.t.Fatalf("the unreadable part is %+v", u)
		}
	})
}

func TestADamagedFileWithNoReplicaIsReportedByKey(t *testing.T) {
	eachDamage(t, "1", func(r *proofRig, role side.Role, since time.Time) {
		r.awaitFinding(role, since)
		var report struct{ Mismatches []api.Mismatch }
		r.JSON(&report, "verify")
		named, kinds := map[int]bool{}, map[plan.MismatchKind]bool{}
		for _, m := range report.Mismatches {
			var key [1]int
			check(r.t, json.Unmarshal(m.Key, &key))
			named[key[0]], kinds[m.Kind] = true, true
		}
		r.t.Logf("after %v, %d keys are named", time.Since(since).Round(time.Millisecond), len(named))
		live, url := r.Status().Live, map[side.Role]string{side.Source: r.Source, side.Target: r.Target}[role]
		left := strings.Count(r.Must("engine", "dump", "--url", url, "--table", "accounts"), "balance")
		if want := map[bool]plan.MismatchKind{true: plan.Extra, false: plan.Missing}[role == live]; len(kinds) != 1 || !kinds[want] || left+len(named) != proofAccounts+filedAccounts {
			r.t.Fatalf("%d keys are named, as %v, and the %s has %d left", len(named), kinds, role, left)
		}
		if role != live {
			r.Must("repair")
			return
		}
		lost := slices.Sorted(maps.Keys(named))
		if right, err := r.holdsItsID(lost[0]); err == nil {
			r.t.Fatalf("a lost account was answered (rightly: %v)", right)
		}
		r.Refused("is the damaged side", "repair")
		for some := range slices.Chunk(lost, 1000) {
			var ops []client.Op
			for _, id := range some {
				ops = append(ops, client.Put("accounts", client.Values{"balance": id}, id))
			}
			r.do(ops...)
		}
		r.Refused("refuses their keys", map[side.Role]string{side.Source: "cutover", side.Target: "rollback"}[live])
		r.Must("repair", "--accept-damage")
	})
}

func TestDamageBehindTheCacheIsFound(t *testing.T) {
	r := startFilled(t, filedAccounts, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
	r.Ready()
	victim := r.Role(node.SourceStorage)[0]
	check(t, victim.Stop(), victim.Start())
	r.Must("verify", "--full")
	check(t, fileHarms["flipped"](largestDataFile(t, victim.Dir)))
	clitest.Eventually(t, "the node to replace its files", func() bool {
		_, err := os.Stat(filepath.Join(node.DataDir(victim.Dir), "rows.damaged"))
		return err == nil
	})
	if wrong, _ := r.readFiled(); len(wrong) > 0 {
		t.Errorf("these accounts were answered wrongly: %v", wrong)
	}
}

func TestALoneShardStartsWithDamageInTheLastFileOfItsLog(t *testing.T) {
	r := startFilled(t, filedAccounts, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
	r.Ready()
	victim := r.Role(node.Target)[0]
	check(t, victim.Stop())
	// A small shard's one file of pages is that file too.
	path, bytes := largestDataFile(t, victim.Dir)
	if filepath.Ext(path) != ".pages" {
		t.Fatalf("the largest file is %s", path)
	}
	began := time.Now()
	check(t, fileHarms["flipped"](path, bytes), victim.Start())
	r.awaitFinding(side.Target, began)
	r.Must("repair")
	r.Must("verify", "--full")
}

// loseRows flips a bit in the one node of a side, and waits until it has done without those rows.
func (r *proofRig) loseRows(role node.Role) {
	victim := r.Role(role)[0]
	check(r.t, victim.Stop())
	check(r.t, fileHarms["flipped"](largestDataFile(r.t, victim.Dir)), victim.Start())
	url := map[node.Role]string{node.SourceStorage: r.Source, node.Target: r.Target}[role]
	clitest.Eventually(r.t, "the node to serve what is left", func() bool {
		rows, code := r.Run("engine", "dump", "--url", url, "--table", "accounts")
		return code == 0 && strings.Count(rows, "balance") < proofAccounts+filedAccounts
	})
}

// A pass of the scrub takes minutes at size. Here a pause keeps it from the node.
func TestNoSwitchCommitsOverALossThatTheScrubHasYetToReport(t *testing.T) {
	for verb, standby := range map[string]node.Role{"cutover": node.Target, "rollback": node.SourceStorage} {
		t.Run(verb, func(t *testing.T) {
			r := startFilled(t, filedAccounts, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
			if r.Ready(); verb == "rollback" {
				switchOver(t, r.Cluster, "cutover")
			}
			r.Must("pause")
			r.loseRows(standby)
			r.Must("resume")
			r.Refused("cannot switch", verb)
			r.Must("repair")
			r.Ready()
			r.Must(verb)
			if wrong, refused := r.readFiled(); len(wrong)+len(refused) > 0 {
				t.Errorf("%d accounts are wrong, and %d refused", len(wrong), len(refused))
			}
		})
	}
}

// The second copy lacks the lost rows too, so the sides are equal.
func TestRowsLostInAnAbortedMigrationBlockTheNextOne(t *testing.T) {
	r := startFilled(t, filedAccounts, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
	r.Ready()
	began := time.Now()
	r.loseRows(node.SourceStorage)
	r.awaitFinding(side.Source, began)
	r.Refused("is the damaged side", "repair")
	r.Must("abort")
	began = time.Now()
	r.Start(fmt.Sprintf("name: again\nsource: {url: %q}\ntarget: {url: %q}\n", r.Source, r.Target))
	clitest.Eventually(t, "a cutover to be refused for the lost rows", func() bool {
		said, code := r.Run("cutover")
		if code != 1 {
			t.Fatalf("cutover: exit %d\n%s", code, said)
		}
		return strings.Contains(said, "has lost rows") || strings.Contains(said, "refuses their keys")
	})
	r.awaitFinding(side.Source, began)
	r.Refused("refuses their keys", "cutover")
	r.Must("repair", "--accept-damage")
	r.Ready()
	r.Must("cutover")
}

func TestFinishIsRefusedWhileTheSourceHasRowsThatTheTargetLost(t *testing.T) {
	r := startFilled(t, filedAccounts, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
	r.Ready()
	r.Must("cutover")
	r.Must("pause")
	r.loseRows(node.Target)
	r.Refused("has lost rows", "finish")
	r.Must("resume")
	r.Refused("is the damaged side", "repair")
	r.Refused("has lost rows", "finish")
	r.Must("repair", "--accept-damage")
	r.Must("finish")
	if _, refused := r.readFiled(); len(refused) > 0 {
		t.Errorf("these accounts are still refused: %v", refused)
	}
}

func TestLostRowsCanBeAcceptedAfterTheMigration(t *testing.T) {
	for name, story := range map[string]func(r *proofRig){
		"lost before abort": func(r *proofRig) {
			began := time.Now()
			r.loseRows(node.SourceStorage)
			r.awaitFinding(side.Source, began)
			r.Must("abort")
		},
		"lost after abort": func(r *proofRig) {
			r.Must("abort")
			r.loseRows(node.SourceStorage)
		},
		"lost after finish": func(r *proofRig) {
			r.Must("cutover")
			r.Must("finish")
			r.loseRows(node.Target)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startFilled(t, filedAccounts, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
			r.Ready()
			story(r)
			r.Refused("no migration is running", "repair")
			if wrong, refused := r.readFiled(); len(wrong) > 0 || len(refused) == 0 {
				t.Fatalf("at first, accounts %v are wrong, and %v refused", wrong, refused)
			}
			r.Must("repair", "--accept-damage")
			if absent, refused := r.readFiled(); len(absent) == 0 || len(refused) > 0 {
				t.Errorf("in the end, accounts %v are absent, and %v refused", absent, refused)
			}
			if history := r.Must("history"); !strings.Contains(history, "accepted the loss of rows on 1 node") {
				t.Errorf("the history is\n%s", history)
			}
			if slices.ContainsFunc(r.Status().Damage, func(f plan.Finding) bool { return f.Refusing }) {
				t.Error("the status still has a refusal")
			}
			r.Refused("has lost no rows", "repair", "--accept-damage")
		})
	}
}
