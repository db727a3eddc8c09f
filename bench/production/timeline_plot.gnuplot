# Draws timeline.svg from timeline.txt and events.txt, which report.py writes to the current directory.
set terminal svg size 1400,700 font "sans-serif,13" background "white"
set output "timeline.svg"
stats "timeline.txt" using 1:2 nooutput
set multiplot layout 2,1
set xrange [0:STATS_max_x]
set lmargin 11
set rmargin 8
set link x2
set x2tics rotate by 30 left
set xtics nomirror
set grid x2tics ytics noxtics
unset key

set tmargin 5
set ylabel "Transactions/s, without the spike"
set yrange [0:3 * STATS_mean_y]
plot "timeline.txt" using 1:2 with lines linecolor "#0072b2", \
     "events.txt" using 1:(0):x2ticlabels(2) axes x2y1 with dots

set tmargin 1
set xlabel "Seconds"
set ylabel "p99 of each 100 ms, ms"
set yrange [1:*]
set logscale y
# An interval in which no transaction ended has no p99.
plot "timeline.txt" using 1:($3 > 0 ? $3 : NaN) with lines linecolor "#d55e00", \
     "events.txt" using 1:(1):x2ticlabels("") axes x2y1 with dots
unset multiplot
