package dev.tessaline.bench.scale;

import java.awt.Color;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.axis.NumberTickUnit;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plots measurements against cluster size. */
@Command(
        name = "scale-plot",
        description = "Plots the worst trial against cluster size, from the CSV of scale-report or `simulate scale`.")
public final class ScalePlotCommand implements Callable<Integer> {
    private static final int WIDTH_PIXELS = 800;
    private static final int HEIGHT_PIXELS = 420;

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "CSV with the columns scenario, nodes, trial, measure and value.")
    List<Path> csvFiles = new ArrayList<>();

    @Option(
            names = "--series",
            required = true,
            paramLabel = "LABEL=SCENARIO/MEASURE",
            description = "A line to draw; repeatable.")
    Map<String, String> selectorsByLabel = new LinkedHashMap<>();

    @Option(names = "--unit", paramLabel = "TEXT", description = "Label of the vertical axis.")
    String unit = "";

    @Option(names = "--output", paramLabel = "FILE", description = "The PNG image to write.")
    Path outputFile = Path.of("scale.png");

    @Override
    public Integer call() throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path file : csvFiles) {
            lines.addAll(Files.readAllLines(file));
        }
        XYSeriesCollection series = new XYSeriesCollection();
        selectorsByLabel.forEach((label, selector) -> series.addSeries(createSeries(label, selector, lines)));
        LogAxis nodeAxis = new LogAxis("nodes");
        nodeAxis.setTickUnit(new NumberTickUnit(1));
        nodeAxis.setNumberFormatOverride(new DecimalFormat("#,##0"));
        JFreeChart chart =
                new JFreeChart(new XYPlot(series, nodeAxis, new NumberAxis(unit), new XYLineAndShapeRenderer()));
        chart.setBackgroundPaint(Color.WHITE);
        // The default for the fourth series is a pale yellow.
        chart.getXYPlot().getRenderer().setSeriesPaint(3, Color.DARK_GRAY);
        ChartUtils.saveChartAsPNG(outputFile.toFile(), chart, WIDTH_PIXELS, HEIGHT_PIXELS);
        return 0;
    }

    private static XYSeries createSeries(String label, String selector, List<String> lines) {
        Map<Integer, Double> worstByNodeCount = new TreeMap<>();
        for (String line : lines) {
            String[] fields = line.split(",", -1);
            if (fields.length >= 5 && selector.equals(fields[0] + "/" + fields[3])) {
                worstByNodeCount.merge(Integer.parseInt(fields[1]), Double.parseDouble(fields[4]), Math::max);
            }
        }
        if (worstByNodeCount.isEmpty()) {
            throw new IllegalArgumentException(
                    "--series must name a SCENARIO/MEASURE in the files, got '%s'".formatted(selector));
        }
        XYSeries series = new XYSeries(label);
        worstByNodeCount.forEach(series::add);
        return series;
    }
}
