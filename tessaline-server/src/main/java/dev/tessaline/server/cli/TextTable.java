package dev.tessaline.server.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats rows as aligned columns. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    TextTable(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    static String formatPercentage(double fraction) {
        return String.format(Locale.ROOT, "%.2f%%", fraction * 100);
    }

    void addRow(Object... cells) {
        List<String> row = Stream.of(cells).map(String::valueOf).toList();
        Arrays.setAll(
                columnWidths,
                column -> Math.max(columnWidths[column], row.get(column).length()));
        rows.add(row);
    }

    boolean hasRows() {
        return rows.size() > 1;
    }

    @Override
    public String toString() {
        return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
    }

    private String formatRow(List<String> row) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < row.size(); column++) {
            line.append(row.get(column))
                    .repeat(
                            ' ',
                            columnWidths[column] + COLUMN_GAP - row.get(column).length());
        }
        return line.toString().stripTrailing();
    }
}
