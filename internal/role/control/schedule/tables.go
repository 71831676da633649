package schedule

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// table counts the latest copy and the latest sweep of one table.
type table struct {
	Size  side.Size `json:"size"`
	Copy  pass      `json:"copy,omitzero"`
	Sweep pass      `json:"sweep,omitzero"`
	// Repeat is the repeated sweep's pass, while it is under way.
	Repeat pass `json:"repeat,omitzero"`
	// WholeCopy is the latest job that copies the table to every shard.
	WholeCopy uint64 `json:"whole_copy,omitempty"`
	// Proof is the latest sweep that was completed, Period after the one before.
	Proof  api.TableProof `json:"proof,omitzero"`
	Period time.Duration  `json:"period,omitempty"`
}

type pass struct {
	Job     uint64     `json:"job"`
	Started time.Time  `json:"started"`
	Tally   plan.Tally `json:"tally"`
	Keys    int64      `json:"keys,omitempty"`
	// Rows is the side whose rows are read.
	Rows side.Role `json:"rows,omitempty"`
}

func (b *Board) table(name string) *table {
	if b.progress.Tables[name] == nil {
		b.progress.Tables[name] = &table{}
	}
	return b.progress.Tables[name]
}

func (b *Board) sumSizes() {
	b.size = side.Size{}
	for _, t := range b.progress.Tables {
		b.size.Rows += t.Size.Rows
		b.size.Bytes += t.Size.Bytes
	}
}

// Size estimates all the tables together.
func (b *Board) Size() side.Size {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size
}

func (t *table) start(job plan.Job, size side.Size, live side.Role) {
	if job.Damage != nil {
		return
	}
	t.Size, t.Repeat = size, pass{}
	started := pass{Job: job.ID, Started: time.Now().UTC(), Rows: live}
	if job.Kind == plan.Sweep {
		t.Sweep = started
		return
	}
	t.Copy, t.Sweep, t.Proof = started, pass{}, api.TableProof{}
	if job.Shards == nil {
		t.WholeCopy = max(t.WholeCopy, job.ID)
	}
}

func (t *table) abandon(job uint64) {
	switch job {
	case repeated:
		t.Repeat = pass{}
	case t.Sweep.Job:
		t.Sweep = pass{}
	}
}

// count adds what a task has done since its last report.
func (t *table) count(of *task, reported plan.Tally) {
	gain := plan.Tally{Rows: reported.Rows - of.Tally.Rows, Bytes: reported.Bytes - of.Tally.Bytes, Discarded: reported.Discarded - of.Tally.Discarded}
	var p *pass
	switch of.Job {
	case repeated:
		p = &t.Repeat
	case t.Copy.Job:
		p = &t.Copy
	case t.Sweep.Job:
		p = &t.Sweep
	default:
		return
	}
	if of.Kind == plan.SweepKeys {
		p.Keys += gain.Rows
	} else if of.Kind != plan.AuditKeys {
		p.Tally.Add(gain)
		p.Keys += reported.Keys - of.Tally.Keys
	}
}

func (t *table) prove(p pass) {
	t.Period = periodSince(t.Proof.Finished)
	t.Proof = api.TableProof{RowsFrom: p.Rows, Rows: p.Tally.Rows, Keys: p.Keys, Bytes: p.Tally.Bytes, Started: p.Started, Finished: time.Now().UTC()}
}

// Prove records that a sweep has been completed.
func (b *Board) Prove(job uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.progress.Tables {
		if t.Sweep.Job == job {
			t.prove(t.Sweep)
		}
	}
}

// Tables is the progress of every table, and their sums.
type Tables struct {
	Copy, Sweep api.Progress
	Each        []api.TableStatus
	Proofs      []api.TableProof
}

// Tables sums up a migration's copy and sweep, also before its sides are open.
func (b *Board) Tables(migration string) Tables {
	b.mu.Lock()
	defer b.mu.Unlock()
	var sums Tables
	if b.progress.Migration != migration || b.Sides == nil && b.Revision != 0 {
		return sums
	}
	type work struct {
		job   uint64
		table string
	}
	open := map[work]bool{}
	for _, t := range b.progress.Tasks {
		open[work{t.Job, t.Table}] = t.Job != repeated
	}
	var weights float64
	for _, name := range b.tableNames() {
		t := b.table(name)
		weight := float64(max(t.Size.Bytes, 1))
		weights += weight
		copied := b.progressOf(name, t.Copy, open[work{t.Copy.Job, name}], plan.Reset, plan.Copy)
		if t.Copy.Job == 0 && t.Sweep.Job != 0 && !b.State.Copying() {
			copied.Fraction = 1 // It joined while the target was live, and needed no copy.
		}
		addProgress(&sums.Copy, copied, weight)
		addProgress(&sums.Sweep, b.progressOf(name, t.Sweep, open[work{t.Sweep.Job, name}], plan.Sweep), weight)
		sums.Each = append(sums.Each, api.TableStatus{Name: name, Copy: copied, Halt: b.State.Tables[name].Halt.String()})
		t.Proof.Table = name
		sums.Proofs = append(sums.Proofs, t.Proof)
	}
	sums.Copy.Fraction /= max(weights, 1)
	sums.Sweep.Fraction /= max(weights, 1)
	// A job has steps left after its last row, such as building the indexes.
	if b.State.Copying() {
		sums.Copy.Fraction, sums.Copy.Limit = min(sums.Copy.Fraction, mostWhileOpen), b.copyLimit()
	}
	if len(b.State.Jobs) > 0 {
		sums.Sweep.Fraction = min(sums.Sweep.Fraction, mostWhileOpen)
	}
	return sums
}

func (b *Board) tableNames() (names []string) {
	if b.Sides == nil {
		return slices.Sorted(maps.Keys(b.progress.Tables))
	}
	for _, t := range b.Sides.Tables {
		names = append(names, t.Name)
	}
	return names
}

// mostWhileOpen keeps anything from being called done on the strength of an estimate.
const mostWhileOpen = 0.99

// progressOf describes a table's latest pass. It counts for nothing once a later job of these kinds is to do it again.
func (b *Board) progressOf(name string, p pass, open bool, kinds ...plan.JobKind) api.Progress {
	if slices.ContainsFunc(b.State.Jobs, func(j plan.Job) bool {
		return j.ID > p.Job && j.Damage == nil && slices.Contains(kinds, j.Kind) && b.State.Covers(j, name)
	}) {
		return api.Progress{}
	}
	size := b.table(name).Size
	progress := api.Progress{Tally: p.Tally}
	switch {
	case open:
		progress.Fraction = min(float64(p.Tally.Rows)/float64(max(size.Rows, 1)), mostWhileOpen)
	case p.Job != 0:
		progress.Fraction = 1
	}
	return progress
}

func addProgress(sum *api.Progress, part api.Progress, weight float64) {
	sum.Add(part.Tally)
	sum.Fraction += part.Fraction * weight
}
