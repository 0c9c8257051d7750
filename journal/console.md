# The console's answers and trends

## Reading an answer

The page parsed an answer with `JSON.parse`, and a reviver that kept large integers. A million rows held the tab for 16 s, and
decimals still went through a double.

| Option | |
|---|---|
| The same parse in a worker | frees the tab, but takes as long, and holds every row as objects. Not built |
| Ask the node for CSV | has no place for the notices that say a chain is behind, and runs the statement twice. Not built |
| Cut cells out of the text as it arrives | chosen |

A cell is never made a number, so no digit can be lost. Each piece becomes CSV at once, in a `Blob`. A million rows of five
columns took 2.4 to 3.3 s in six runs in Chromium on a busy machine, query included. A 10 ms timer in the page was held up for 174 to 230 ms at most.

## A zoom that came back

The zoom destroyed its chart from inside the chart's own mouse handler, and every later click then zoomed again. It now clears the
selection and waits for the handler to return. The period is also fixed as two instants when it is plotted, so the
export covers what the charts show, not five minutes before a later `now()`.

## Holes and states

An empty bucket is no hole: an hourly sensor leaves most of 600 buckets empty over three days. One period for the whole
plot fails when a sensor changes its rate. So a pause is compared with the five on each side of it.

The first rule for a breaker was "only 0 to 3". That would draw a dead sensor that last read 0 A as 0 A ever since. A sensor that
repeats its value is polled, so its silence is a hole; only one that reports changes keeps its state. In a period with no samples the
two cannot be told apart, and only integers and booleans are held.

Six sensors on one axis made 50 Hz a flat line under 400 A. Six axes on one chart do not fit a phone, so each has its own chart, and its own
statement, which also lets five be drawn when the sixth's chain cannot be read.
