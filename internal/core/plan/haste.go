package plan

// Haste says who waits for replay, which then spaces its batches less. Only speed rests on it.
type Haste int32

// The kinds of Haste.
const (
	NobodyWaits Haste = iota
	// TaskWaits is for a job's loads and second looks, a repair, and the checks before a switch.
	TaskWaits
	// SwitchWaits is for a switch that is under way.
	SwitchWaits
)
