package side

// Side is an open store, with what it can do beyond what every store must.
type Side struct {
	Store
	As *Capabilities
}

// Capabilities has a store as each optional interface, or nil where it is not one.
// The core does without any of them, but for a source's Catalog and a target's Loader.
// Each names something that a side can do. What a side is like goes in its Layout.
type Capabilities struct {
	// Only a source has these.
	Catalog      Catalog
	Versioned    Versioned
	TableCreator TableCreator
	Noter        Noter
	TableFencer  TableFencer
	Trier        Trier
	Spooler      Spooler

	// Only a target has these.
	Loader     Loader
	Arranger   Arranger
	Indexer    Indexer
	Claimer    Claimer
	Editor     Editor
	Schemaless Schemaless
	Yielder    Yielder

	// These check what only the store can.
	Holder     Holder
	Scrubber   Scrubber
	Auditor    Auditor
	Witnessed  Witnessed
	Bookmarker Bookmarker
	RollCaller RollCaller
	Vetter     Vetter

	// These do in one call what would take many, or read less.
	Gatherer     Gatherer
	Comparer     Comparer
	SpanReader   SpanReader
	Sealer       Sealer
	SealedOpener SealedOpener

	// These are chores that the leader must do for the store.
	Keeper  Keeper
	Readier Readier

	// These say how to spread work over the store, and when to hold it back.
	Pinger    Pinger
	Placer    Placer
	Prober    Prober
	Grouped   Grouped
	Classed   Classed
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
	c.Noter, _ = store.(Noter)
	c.TableFencer, _ = store.(TableFencer)
	c.Trier, _ = store.(Trier)
	c.Spooler, _ = store.(Spooler)
	c.Holder, _ = store.(Holder)
	c.Loader, _ = store.(Loader)
	c.Arranger, _ = store.(Arranger)
	c.Indexer, _ = store.(Indexer)
	c.Claimer, _ = store.(Claimer)
	c.Editor, _ = store.(Editor)
	c.Schemaless, _ = store.(Schemaless)
	c.Yielder, _ = store.(Yielder)
	c.Scrubber, _ = store.(Scrubber)
	c.Auditor, _ = store.(Auditor)
	c.Witnessed, _ = store.(Witnessed)
	c.Bookmarker, _ = store.(Bookmarker)
	c.RollCaller, _ = store.(RollCaller)
	c.Vetter, _ = store.(Vetter)
	c.Gatherer, _ = store.(Gatherer)
	c.Comparer, _ = store.(Comparer)
	c.SpanReader, _ = store.(SpanReader)
	c.Sealer, _ = store.(Sealer)
	c.SealedOpener, _ = store.(SealedOpener)
	c.Keeper, _ = store.(Keeper)
	c.Readier, _ = store.(Readier)
	c.Pinger, _ = store.(Pinger)
	c.Placer, _ = store.(Placer)
	c.Prober, _ = store.(Prober)
	c.Grouped, _ = store.(Grouped)
	c.Classed, _ = store.(Classed)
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
