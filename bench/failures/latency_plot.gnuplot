# Draws docs/latency.svg from the timelines that latency_events.py has written to
# bench/results/latency. Run it in the repository's root: gnuplot bench/failures/latency_plot.gnuplot
array events = ["kill", "pause", "sigterm", "rejoin", "kill_coordinator", "moves"]
array titles = ["A worker is killed", "A worker is paused for 4 s", "A worker gets SIGTERM", \
                "A worker rejoins", "A coordinator is killed", "Five moves per second"]
sample_seconds = 0.1
event_seconds = 2.1

set terminal svg size 900,680 font "sans-serif,13" background "white"
set output "docs/latency.svg"
set multiplot layout 3,2
set xlabel "Seconds since the event began"
set ylabel "Thousand transactions/s" textcolor "#0072b2"
set y2label "p99 of each 100 ms, ms" textcolor "#d55e00"
set xrange [-2:6]
set yrange [0:175]
set y2range [1:2000]
set logscale y2
set ytics 50 nomirror
set y2tics
set grid
unset key
get_time(line_index) = (line_index + 1) * sample_seconds - event_seconds
do for [index = 1:|events|] {
    set title titles[index]
    path = "bench/results/latency/" . events[index] . ".txt"
    # An interval in which no transaction ended has no p99.
    plot path using (get_time($0)):1 with lines linewidth 2 linecolor "#0072b2", \
         path using (get_time($0)):($2 > 0 ? $2 : NaN) axes x1y2 with lines linewidth 2 \
             linecolor "#d55e00"
}
unset multiplot
