package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func startUnreplicated(t *testing.T) *proofRig {
	r := startFilled(t, filedAccounts, "tables: [accounts]", "--source-nodes", "1", "--target-shards", "1", "--workers", "1")
	check(t, r.app.CreateTable(t.Context(), client.Table{Name: "other", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	r.do(client.Put("other", nil, 1))
	r.Ready()
	return r
}

func (r *proofRig) startWave(table, more string) {
	r.Start(fmt.Sprintf("name: again\nsource: {url: %q}\ntarget: {url: %q}\ntables: [%s]\n%s", r.Source, r.Target, table, more))
}

func TestCutoverLeavesADeadNodeOnlyIfItHadLostNoRowsAfterTheCopy(t *testing.T) {
	t.Parallel()
	t.Run("sound", func(t *testing.T) {
		r := startUnreplicated(t)
		r.Barrier()
		check(t, r.Role(node.SourceStorage)[0].Stop())
		r.Must("cutover")
		if wrong, refused := r.readFiled(); len(wrong)+len(refused) > 0 {
			t.Errorf("accounts %v are wrong, and %v refused", wrong, refused)
		}
	})
	t.Run("damaged", func(t *testing.T) {
		r := startUnreplicated(t)
		// A node that has reported a range tells no later pass of the scrub.
		began := time.Now()
		r.loseRows(node.SourceStorage)
		r.awaitFinding(side.Source, began)
		r.Refused("is the damaged side", "repair")
		r.Must("abort")
		r.startWave("accounts", "")
		r.Run("verify", "--full")
		check(t, r.Role(node.SourceStorage)[0].Stop())
		forLostRows := regexp.MustCompile("has lost rows to a damaged file|does not say whether it has lost rows|refuses their keys")
		if said, code := r.Run("cutover"); code != 1 || !forLostRows.MatchString(said) {
			t.Errorf("cutover: exit %d\n%s", code, said)
		}
	})
}

func TestAcceptingOneTablesLostRowsAcceptsNoOthers(t *testing.T) {
	r := startUnreplicated(t)
	victim, began := r.Role(node.SourceStorage)[0], time.Now()
	check(t, victim.Stop())
	check(t, fileHarms["removed"](largestDataFile(t, victim.Dir)), victim.Start())
	r.awaitFinding(side.Source, began)
	r.Refused("is the damaged side", "repair")
	r.Must("abort")
	r.startWave("other", "")
	clitest.Eventually(t, "the loss to block the cutover", func() bool {
		r.Run("cutover", "--dry-run")
		return len(r.Status().Damage) > 0
	})
	r.Must("repair", "--accept-damage")
	r.do(client.Get("other", 1))
	if wrong, refused := r.readFiled(); len(wrong) > 0 || len(refused) == 0 {
		t.Errorf("%d lost accounts read as absent, and %d are refused", len(wrong), len(refused))
	}
}

func TestLostRowsOfAnEarlierWaveCanBeAccepted(t *testing.T) {
	t.Parallel()
	end := func(r *proofRig, how string) {
		if r.Ready(); how == "finish" {
			r.Must("cutover")
		}
		r.Must(how)
	}
	for _, second := range []string{"finish", "abort"} {
		t.Run(second, func(t *testing.T) {
			r := startUnreplicated(t)
			end(r, "finish")
			r.startWave("other", "")
			end(r, second)
			r.loseRows(node.Target)
			r.Must("repair", "--accept-damage")
			if absent, refused := r.readFiled(); len(absent) == 0 || len(refused) > 0 {
				t.Errorf("accounts %v are absent, and %v refused", absent, refused)
			}
		})
	}
}

func TestStorageNodeKeepsItsRowsFromOtherUsersInAFolderThatTheyCanRead(t *testing.T) {
	r := startUnreplicated(t)
	storage := r.Role(node.SourceStorage)[0]
	rows := node.DataDir(storage.Dir)
	check(t, storage.Stop(), os.Chmod(rows, 0o755), storage.Start())
	r.Must("verify", "--full")
	if mode := must(os.Stat(rows))(t).Mode().Perm(); mode != 0o700 {
		t.Errorf("the rows' folder has the mode %o", mode)
	}
}

func TestRecopyDeletesNoRowThatTheLiveSideLosesMeanwhile(t *testing.T) {
	r := startUnreplicated(t)
	r.Must("cutover")
	r.Ready()
	r.Must("throttle", "--max-rate", "100kB")
	sweeps := func() (count int) {
		for _, control := range r.Role(node.Control) {
			count += bytes.Count(must(os.ReadFile(filepath.Join(control.Dir, "node.log")))(t), []byte("tasks are queued"))
		}
		return count
	}
	before := sweeps()
	r.Must("recopy", "accounts")
	clitest.Eventually(t, "the sweep that follows the keeping of rows", func() bool { return sweeps() > before })
	r.loseRows(node.Target)
	r.Must("throttle", "--max-rate", "0")
	r.Refused("extra", "verify")
	if rows := strings.Count(r.Must("engine", "dump", "--url", r.Source, "--table", "accounts"), "balance"); rows != proofAccounts+filedAccounts {
		t.Errorf("the source has %d of %d rows left", rows, proofAccounts+filedAccounts)
	}
	r.Refused("lost", "rollback")
	r.Must("repair", "--accept-damage")
	r.Ready()
	r.Must("rollback")
}

func TestLostFileCostsALaterTableNothing(t *testing.T) {
	r := startUnreplicated(t)
	victim, began := r.Role(node.SourceStorage)[0], time.Now()
	check(t, victim.Stop())
	check(t, fileHarms["removed"](largestDataFile(t, victim.Dir)), victim.Start())
	r.awaitFinding(side.Source, began)
	r.Must("abort")
	check(t, r.app.CreateTable(t.Context(), client.Table{Name: "later", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	r.do(client.Get("later", 1))
}
