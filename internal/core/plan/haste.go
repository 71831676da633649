package plan

// Haste says who waits for replay, which then spaces its batches less. Only speed rests on it.
type Haste int32

// The kinds of Haste.
const (
	NobodyWaits Haste = iota
	// TaskWaits is for a job's loads and second looks.
	TaskWaits
	// SwitchWaits is for a switch from its first check on, and for a repair.
	SwitchWaits
)
