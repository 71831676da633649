# A missing comma became part of a field's name

**Found by** a tester's lead (a model).

**How it showed.** `{field: x as:string}` mapped the column to a field named `x as:string`, since YAML reads that as one value.

**Fix.** A value with no quotes that holds a blank, one of its neighbours' names and a colon is refused, anywhere in the file. Quotes allow it.

**Test.** `TestMissingCommaMakesNoName`.
