package side

// Side is an open store, with what it can do beyond what every store must.
type Side struct {
	Store
	As *Capabilities
}

// Capabilities has a store as each optional interface, or nil where it is not one.
// The core does without any of them, but for a source's Catalog and a target's Loader.
type Capabilities struct {
	// Only a source has these.
	Catalog       Catalog
	Versioned     Versioned
	TableCreator  TableCreator
	Releaser      Releaser
	Partitioned   Partitioned
	DeletionNoter DeletionNoter
	Recounter     Recounter
	Recloser      Recloser
	Instance      Instance
	Trier         Trier
	Banner        Banner

	// Only a target has these.
	Loader    Loader
	Arranger  Arranger
	Indexer   Indexer
	Editor    Editor
	Lister    Lister
	Yielder   Yielder
	SetAsider SetAsider
	Holder    Holder
	Elders    Elders

	// These check what only the store can.
	Scrubber    Scrubber
	KeyScrubber KeyScrubber
	Auditor     Auditor
	Witnessed   Witnessed
	Bookmarker  Bookmarker
	RollCaller  RollCaller
	Revised     Revised
	Occupied    Occupied
	Vetter      Vetter
	Porous      Porous
	Gradual     Gradual

	// These do in one call what would take many, or read less.
	Gatherer     Gatherer
	Projector    Projector
	Comparer     Comparer
	SpanReader   SpanReader
	Sealer       Sealer
	SealedOpener SealedOpener

	// These are chores that the leader must do for the store.
	Keeper    Keeper
	Evicter   Evicter
	Readier   Readier
	LogTender LogTender

	// These say how to spread work over the store, and when to hold it back.
	Pinger    Pinger
	Placer    Placer
	Prober    Prober
	Grouped   Grouped
	Classed   Classed
	Narrow    Narrow
	TurnTaker TurnTaker

	// Skipper says that a log may leave changes out.
	Skipper Skipper
}

// Of finds out what a store can do. An Opener calls it, and the core asks no more.
func Of(store Store) Side {
	c := new(Capabilities)
	c.Catalog, _ = store.(Catalog)
	c.Versioned, _ = store.(Versioned)
	c.TableCreator, _ = store.(TableCreator)
	c.Releaser, _ = store.(Releaser)
	c.Partitioned, _ = store.(Partitioned)
	c.DeletionNoter, _ = store.(DeletionNoter)
	c.Recounter, _ = store.(Recounter)
	c.Recloser, _ = store.(Recloser)
	c.Instance, _ = store.(Instance)
	c.Trier, _ = store.(Trier)
	c.Banner, _ = store.(Banner)
	c.Occupied, _ = store.(Occupied)
	c.Holder, _ = store.(Holder)
	c.Elders, _ = store.(Elders)
	c.Loader, _ = store.(Loader)
	c.Arranger, _ = store.(Arranger)
	c.Indexer, _ = store.(Indexer)
	c.Editor, _ = store.(Editor)
	c.Lister, _ = store.(Lister)
	c.Yielder, _ = store.(Yielder)
	c.SetAsider, _ = store.(SetAsider)
	c.Scrubber, _ = store.(Scrubber)
	c.KeyScrubber, _ = store.(KeyScrubber)
	c.Auditor, _ = store.(Auditor)
	c.Witnessed, _ = store.(Witnessed)
	c.Bookmarker, _ = store.(Bookmarker)
	c.RollCaller, _ = store.(RollCaller)
	c.Revised, _ = store.(Revised)
	c.Vetter, _ = store.(Vetter)
	c.Porous, _ = store.(Porous)
	c.Gradual, _ = store.(Gradual)
	c.Gatherer, _ = store.(Gatherer)
	c.Projector, _ = store.(Projector)
	c.Comparer, _ = store.(Comparer)
	c.SpanReader, _ = store.(SpanReader)
	c.Sealer, _ = store.(Sealer)
	c.SealedOpener, _ = store.(SealedOpener)
	c.Keeper, _ = store.(Keeper)
	c.Evicter, _ = store.(Evicter)
	c.Readier, _ = store.(Readier)
	c.LogTender, _ = store.(LogTender)
	c.Pinger, _ = store.(Pinger)
	c.Placer, _ = store.(Placer)
	c.Prober, _ = store.(Prober)
	c.Grouped, _ = store.(Grouped)
	c.Classed, _ = store.(Classed)
	c.Narrow, _ = store.(Narrow)
	c.TurnTaker, _ = store.(TurnTaker)
	c.Skipper, _ = store.(Skipper)
	return Side{store, c}
}

// Opened is Of for what a connector's Open returns.
func Opened[S Store](store S, err error) (Side, error) {
	if err != nil {
		return Side{}, err
	}
	return Of(store), nil
}
