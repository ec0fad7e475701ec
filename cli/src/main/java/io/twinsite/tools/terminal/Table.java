package io.twinsite.tools.terminal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns of escaped text. */
public final class Table {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    public Table(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    public void addRow(Object... values) {
        List<String> cells = Arrays.stream(values)
                .map(value -> Terminal.escapeText(value.toString()))
                .toList();
        Arrays.setAll(
                columnWidths,
                column -> Math.max(columnWidths[column], cells.get(column).length()));
        rows.add(cells);
    }

    public void print() {
        for (List<String> cells : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < columnWidths.length; column++) {
                String cell = cells.get(column);
                line.append(cell).repeat(' ', columnWidths[column] - cell.length() + COLUMN_GAP);
            }
            Terminal.printLine(line.toString().stripTrailing());
        }
    }
}
